# S483: `reissue` left the replaced invitation valid

**Found by** a model that reviewed the stated limits. Another showed on processes that the holder of the old invitation joined, and read that name's mail.

**Cause.** Only the next `revoke` signed the order that ends it.

**Fix.** `reissue` writes that order beside the invitation, or prints it, with the command that submits it. It runs offline, so no server can learn of it sooner.

**Test.** `reissue_writes_the_order_that_ends_the_earlier_invitation` fails with 0.4.0. The script that showed the bug submits no order, so its successor submits
whatever order `reissue` has written, and is otherwise the same.

**Cost.** `reissue --output FILE` also refuses an existing `FILE.order`.
