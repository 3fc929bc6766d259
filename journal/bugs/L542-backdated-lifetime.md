# A lifetime that was set under a slow clock erased earlier texts

**Found.** A model that tested the fix of S501 set a lifetime on a stopped client whose clock was 50 minutes slow. The contact's
earlier text disappeared at both ends.

**Cause.** A text got a setting that its writer had missed if the two devices' clocks said that it was later. A fast clock at the
writer had the same effect.

**Fix.** Rounds [bound both times](../../docs/protocol/messages.md#lifetimes). Unless its setter has [confirmed](S622-missed-lifetimes.md) its
time against the servers', a setting reaches no text that left over two rounds before it. Where the order is uncertain, the longer lifetime applies.

**Rejected.** Causal order cannot tell an offline writer's later text from an earlier one. Rounds alone would erase a text that was
written before the change, and that left after it.

**Tests.** `change_under_a_slow_clock_gives_no_earlier_text_a_timer`, `wrong_clock_at_either_end_gives_no_earlier_text_a_timer`,
`text_between_an_offline_change_and_its_round_has_the_longer_lifetime`.

**Cost.** A contact's text from between an unconfirmed change and its client's next round stays, as in 0.4.0. So does one from before the
time that a fast clock has given the change. A text that leaves after the change still depends on its writer's clock: if that has
become fast while the writer was offline, an earlier text gets the timer.
