# S733: an announcer's text missed a lifetime

**Found** by a model that checked its record of requests against the promises, on real processes.

**How it showed.** A text that an announcer read during its own announcement missed a lifetime.

**Cause.** Settings were dated only in a round that could carry other mail.

**Fix.** Each round dates them.

**Test.** None is recorded for this case alone. It was fixed and reviewed together with [S724](S724-settings-before-the-current-one.md).

**Cost.** None.
