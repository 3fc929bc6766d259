# Texts that reached somebody whom the user had left out

**Problem.** A model found four ways in a browser. The page showed one text where the store had several copies, or none where it had one.
`copies.test.js` and the tests with two tabs in `composing.test.js` reproduce them: 8 of 8 failed before the change.

| fault | chosen | rejected |
|---|---|---|
| A deletion left the copies for others queued. | It cancels them in its transaction, and the dialog names them. A copy that was ever saved stays. | Correcting only the dialog's sentence: the user can no longer see the text that still leaves. |
| A message showed its own copy's state. | It has `copies`, shows the least advanced state, and one transaction cancels them all. | One request per copy, as before: a round can send the later ones meanwhile. |
| A second tab restored a removed recipient. | A save compares the recipients too. A conflict is a three-way merge, in which a removal wins, and it aborts a pending send. | A revision number: it changes the stored draft, and a repeated save would conflict with itself. |
| Unblock sent texts that the page had hidden. | They stay visible, and the page and a terminal ask. | Cancelling at the block destroys texts unasked. Refusing in the API breaks scripts, which always had `is_held`. |

Texts are merged by paragraph, because concatenating them added a version at each conflict. A tab saves again directly after a merge:
otherwise its removal could lose against every save of a tab that keeps typing.

**Limit.** A copy whose successor has left cannot be cancelled alone, by the [rules of messages](../docs/protocol/messages.md). The dialogs name its recipient.
