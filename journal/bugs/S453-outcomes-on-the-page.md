# S453, W458, S465: the page's dialogs promised what the client did not do

**Found** by models that used the page of 0.4.0 in Chromium. Each of the three has its own file, and this one has the parts of the page.

| symptom | cause | fix | test |
|---|---|---|---|
| A copy that the deletion dialog called cancelled arrived. | The dialog was rendered once, and the outcome was ignored. | The page shows the report of the transaction. Unblocking cancels in one transaction, and reports too. | `outcomes.test.js`: "a deletion reports…" |
| A half-sent file was "only on this device", and "may still arrive" after its cancellation. | The page did not know that its caption had left. | It shows "Partly sent", and says before and after that only the file stops. | `files.test.js`: "…a cancelled file…" |
| A further or forwarded copy of a disappearing text stayed. | Nothing compared the lifetimes. | Texts, files and forwards share one question, which names the recipients. | `outcomes.test.js`: "a further or a forwarded copy…" |

**Cost.** One request per recipient before a text to several people.
