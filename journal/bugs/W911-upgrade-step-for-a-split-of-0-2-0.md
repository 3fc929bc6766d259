# W911: the upgrade step for a split of 0.2.0 did not work

**Found by** a model that tested upgrades on processes.

**How it showed.** A restart by 0.2.0 had left two parts running. The changelog said to restart after the upgrade, and no server accepted any such order.

**Cause.** An order describes the shares of one commit, so the selected part must not commit between the survey and the submission. Later releases stop it with the
fence of the earlier restart, and 0.2.0 made none.

**Fix.** The [guide](../../docs/restart.md#restart) and the changelog say to stall the selected part first. The other part may go on committing, which needs
[H910](H910-split-with-two-committing-parts.md). The organizer's commands alone still cannot merge these parts, and no such change was tried.

**Test.** Only a copy of the finder's script that follows the new step, since no stored network of 0.2.0 is split. It found
[H912](H912-join-before-the-first-certificate.md), and passes with that fix.
