# W700: a writer ignored an exclusion whose key it had given up

**Found** by the groups' model (seed 206726), once an exemption for restored owners was removed. A text was `delivered`, although the owner had rejected it.

**Cause.** The original had made the writer read-only in an epoch that the restored owner read only after its confirmation. The writer had reported the loss of that epoch's key by then, and so ignored the whole epoch.

**Fix.** It keeps such an epoch without its key, and holds the text.

**Test.** `writer_that_has_reported_the_loss_of_an_epoch_still_learns_that_it_excludes_it`.

**Cost.** None.
