# The ends disagreed on a missed lifetime

**Found** by models that tested the fixes of S501, L540 and these bugs on processes.

| id | how it showed | cause | fix |
|---|---|---|---|
| S622 | A group's text disappeared at its writer and the owner, but stayed at a member that had read it before the change. | Only sent messages were examined when a setting arrived. | A group's received texts are too. |
| L623 | The owner set 10 s and then "off". An offline writer's later text was erased on its own device. | The writer waited for the unread cells of the group's identifier, which has none. It also ignored a longer setting in a snapshot. | Writers and readers wait for the owner's cells and the group's earlier lines. Every stated setting enters the history. |
| S624 | A text that was released after an unfetched change stayed at its writer only. | The writer used the time of writing, and the recipient that of the release. | Both use the header's. |
| L625 | A member that was removed while the owner turned the lifetime off kept the old one, and its later texts were erased everywhere. | A snapshot could only shorten a lifetime, and nobody resends a group's notice. | A member adopts any later setting of a snapshot. |
| S628 | A group's text that was shown while its timer waited for unread cells got one that never started. | The fix of L623 deferred the timer past the showing. | The text is listed with its probable lifetime, its showing is recorded, and the timer starts once it is decided. A running timer that is shortened restarts. |

The first fix of [L542](L542-backdated-lifetime.md) let every offline change start in its client's next round, so the text of S622 would have
stayed everywhere. A setter now confirms the time of its change once it is online, in a spare bit of the version.

**Tests.** `store::tests::missed_settings`.

**Cost.** A group's owner can give any text since its previous change a timer, by stating an early time. A text that was shown before its client knew the
setting starts its timer at its next showing.
