# L704: a read-only member rejected texts after the closing

**Found** by the groups' model (seed 304028). A member that read the closing before its change to read-only rejected the other writers' later texts under its old key.

**Cause.** An exclusion without writers excludes everybody. The owner added the writers from its epochs, which the closing erases.

**Fix.** It keeps the writers of those exclusions at the closing.

**Test.** `read_only_member_accepts_the_other_writers_after_the_closing`.

**Cost.** None.
