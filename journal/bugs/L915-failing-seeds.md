# L915: three new seeds of the groups' model fail

**Found by** a model that ran the seeds 500000 to 509999 on 0004d938. It is open. Nobody has examined them, so each fault can be the product's or the model's.

| seed | violation | test that is expected to fail |
|---|---|---|
| 509696 | `NoLoss`: the owner lacks text 17 | `unexamined_seed_loses_no_text` |
| 503399 | `NoFalseGap`: client 4 shows text 45 | `unexamined_seed_reports_no_false_gap` |
| 501025 | `NoFalseRemoval` of client 4, in round 107 | `unexamined_seed_removes_no_member_wrongly` |

All three also fail without the fix of [W913](W913-departed-later-member.md). Seed 500618 sends nothing, which ended the check of the 618 before it.
