# T897: fixes of joins and lanes had loosened tests

**Found by** a model that read the history since 0.4.0. Another model restored these checks.

| change | finding | now |
|---|---|---|
| Set-ups run handovers between joins. | Those joins must wait ([H687](H687-signers-after-joins.md)), but the helper took the product's word for it, and would have hidden needless waits. | `join_with_handovers` asserts that the signers would not survive 30% without the handover. Under the rules of version 4, the same tests run without any. |
| `departed_key_holder_returns_…` reset the peak by hand. | Two members that had never taken part beside the newcomers had raised the peak ([H890](H890-early-replacement-raises-the-peak.md)). | It has no reset, and no delayed join. |
| The run under version 4 skips three more patterns. | They name new tests of version 5, and two that had been expected to fail. But only three outcomes of version 4 were pinned. | `membership_changes_before_the_activation_give_the_states_of_0_4_0` compares the states after 400 absences, notices, joins and commits with those of the source of 0.4.0, at three sizes. |
| Two tests of lanes allow the cap of [H775](H775-recovery-needs-too-many-servers.md). | The earlier ones were wrong. They required degree 6 from 12 of 14 servers. After a change of turn 8 holders remain, a resharing needs 9, and the recovery needs 13 of the 10 that run. | Unchanged. They require exact lanes, which they compute without the product's cap. |
| The test of [L773](L773-returning-founders-raise-the-threshold.md) has a stalled minority of eight. | An order is refused while its lineage commits, so only that one can be submitted. The plan for the running five had no test any more. | `restart_of_a_running_minority_of_five_would_keep_its_rows_under_the_threshold_that_the_plan_names` |
