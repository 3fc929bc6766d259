# L855: a read error hid an outdated mirror

**Found** by a model that read the fix of [L735](L735-immutable-outdated-mirror.md), and confirmed by a directed test.

**Cause.** A mirror that could be neither rebuilt nor removed counted as harmless after any error in reading its header. The store stayed writable, and the manual's remedy could later copy that mirror over it.

**Fix.** Only a header that is missing or not authentic makes it harmless.

**Test.** `database_accepts_no_write_while_its_immutable_mirror_is_unreadable` failed without the fix.

**Review.** Another model read the change, and found no fault.

**Cost.** With such a mirror, the client sends only dummies until the user removes it.
