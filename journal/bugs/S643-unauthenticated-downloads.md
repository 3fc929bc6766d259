# S643: a stopped client trusted replaced files

**Found.** A model that tested 0.4.0, by reading. Whoever could write to the directory of a stopped client could give it an `epoch.bin`
with key holders of their own, and so learn its recipients, without the passphrase. An altered `directory.bin` could conceal a revocation.

**Cause.** The downloaded files had checksums, but no authentication.

**Fix.** Each ends with a BLAKE3 tag of its content, under a key from the identity's seed and the file's name. A client with a
passphrase takes a file without a valid tag for absent, both in a run and in a backup, and downloads it again from its invitation's
checkpoint. The encrypted `identity.key` states that tags are required, so removing them is no way around. An earlier release's client
trusts its files once: at its first run, at a change of the passphrase, or in a restore.

Verifying `epoch.bin` by its signatures was rejected, since the file also holds the signers. One list of digests was rejected, since damage to
it would discard the epoch together with `threshold.bin`.

**Cost.** 32 bytes per file. The first run after the upgrade rewrites `identity.key`, which takes a second hash. A damaged `directory.bin` now
loses its revocations too, and mail waits until they are downloaded again.

**Limits.** A client without a passphrase is not protected, since its files have the key. An `identity.key` of an earlier release that cannot
be rewritten stays unprotected, which each start logs. Removing a file, or restoring an earlier one of the same client, is not noticed, and
equals a loss or an absence. Commands on a stopped client search `directory.bin` without its tag. They verify each admission, and send nothing.

**Tests.** The three in `crates/qpost/tests/process/downloads.rs`, and `new_client_with_a_passphrase_trusts_no_file_that_it_has_not_written`.
