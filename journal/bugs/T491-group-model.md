# T491, T493: the groups' model excused too much

**Found** by a model that reviewed the tests. A client that was removed, restored or absent once was exempt for the rest of a run, an addition excused every earlier
leak, and the check of removed writers compared rows of two lineages like the reader.

**Fix.** Each text has its own readers and its own excluded clients. A notice excuses a loss only if the reader has lacked a key or a row of that text. The model has
blocks, reinstatements, roles, departures, repeated additions, a lower retention, a closing and early confirmations. Removing any of 26 rules fails a seed.

Besides the cases in the other files, it found these:

| symptom | fix |
|---|---|
| A writer whose later snapshot was undecryptable before it had read its invitation used the old key. | The first snapshot is compared with the owner's kept cells. |
| A member that was made read-only, removed and added again rejected other writers' texts. | The exclusion has the writers of its epoch. |
| The notice of a closing did not show a missed key, since the owner had erased its epochs. | The delivery stores the last epoch. |
| A second restore took a confirmed list for that of the earlier epochs, and handed out their keys. | Nothing is inferred across a confirmation. |
| A client that had left ignored an undecryptable snapshot, and was then invited again by an earlier one. | It records the row. |
| A member that was added again waited for the resend of a text from the interval. | Its floor passes that text. |
| A reinstated writer took an older snapshot for the owner's answer. | Only one from after its reinstatement counts. |

A model that reviewed this found three checks looser than before: a lost row excused a text that nobody resent, any change excused a held text, and a run
could pass without a text. All three are strict again, and a held text needs a cause among the later epochs.

[T495](T495-groups.md) has the later changes of the model, and what it lacks.
