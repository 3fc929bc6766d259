# Four ways in which the ends disagreed on a missed lifetime

**Found** by a model that tested the fixes of S501 and L540 on processes.

| id | how it showed | cause | fix |
|---|---|---|---|
| S622 | A group's text disappeared at its writer and the owner, but stayed at a member that had read it before the change. | Only sent messages were examined when a setting arrived. | A group's received texts are too. |
| L623 | The owner set 10 s and then "off". An offline writer's later text was erased on its own device. | The writer waited for the unread cells of the group's identifier, which has none. It also ignored a longer setting in a snapshot. | Writers and readers wait for the owner's cells and the group's earlier lines. Every stated setting enters the history. |
| S624 | A text that was released after an unfetched change stayed at its writer only. | The writer used the time of writing, and the recipient that of the release. | Both use the header's. |
| L625 | A member that was removed while the owner turned the lifetime off kept the old one, and its later texts were erased everywhere. | A snapshot could only shorten a lifetime, and nobody resends a group's notice. | A member adopts any later setting of a snapshot. |

The first fix of [L542](L542-backdated-lifetime.md) let every offline change start in its client's next round, so the text of S622 would have
stayed everywhere. A setter now confirms the time of its change once it is online, in a spare bit of the version.

**Tests.** `store::tests::missed_settings`.

**Cost.** A group's owner can give any text since its previous change a timer, by stating an early time. A text that was shown before it got
its timer starts that at its next showing. A snapshot can extend a lifetime before its notice is shown.
