# S820: an awaited member could not reply after a long wait

**Found** by a model that tested the fix of [L531](L531-restored-owner-undoes-a-removal.md) on processes. The member knew of a removal, and returned after the key of the confirmation had been erased. Only a further confirmation was left, which let the removed member read.

**Cause.** The owner started no epoch while it waited, and sends no snapshot without a key.

**Fix.** Once that epoch has ended, it starts another under which nobody writes, and keeps the replies that it has.

**Test.** `awaited_member_that_returns_after_the_expiry_of_the_confirmation_reports_its_removal`.

**Cost.** Each such epoch repeats the members' notice of loss, and holds their queued texts.
