# L735: an outdated mirror that could not be removed stayed beside a writable store

**Found** by a model that read the code. After later damage, the manual's remedy would copy that mirror over all mail since.

**Cause.** A failed rebuild removed the mirror, and ignored an error of that.

**Fix.** The database is only read while such a mirror remains, as in [L75](l75-detached-mirror.md). The error names the file.

**Test.** `database_accepts_no_write_while_its_outdated_mirror_is_immutable`.

**Cost.** The client sends only dummies until the user removes that file.

A model that tested the fix found that a running client stays read-only after the removal. The error now says to stop the client first. No test checks that wording.
