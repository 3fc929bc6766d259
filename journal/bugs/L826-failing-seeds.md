# L826: four seeds of the groups' model fail

**Open. Found** by about 7,000 of the seeds from 370000 on, on commit 0743e86d. Each restores the owner at least twice. Nobody has examined them further, so each counts as a bug of the rules.

| seed | violated |
|---|---|
| 374115 | `NoFalseRemoval`, `NoLoss` |
| 375487 | `Secrecy` |
| 376253, 376488 | `NoLoss` |

Seed 371797 sends no text, which also fails the model. `GROUP_MODEL_SEEDS=375487..375488` prints a run.

**Test.** `unexamined_seeds_violate_no_invariant` is expected to fail.
