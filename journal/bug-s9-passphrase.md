# Passphrases were misread, or changed by a failing command

**Found.** A model that tested the programs found that a file with one word per line gave a passphrase of one word, that a byte
order mark became part of it, and that `client passphrase` changed a read-only identity and then failed.

**Cause.** Only the first line was read, unchanged. The old file was first written after its replacement.

**Fix.** A new passphrase's file must have one line. The mark is removed, and unlocking also tries the marked form that earlier
releases stored. Write access is checked first, and a later error says that the new passphrase may be in effect.

**Tests.** `passphrase_file_is_used_whole_or_refused`, `released_passphrase_with_a_byte_order_mark_opens_with_or_without_it`,
`passphrase_change_of_a_read_only_identity_has_a_true_result`.

**Cost.** A wrong passphrase takes two hashes.

**Open.** An old `identity.key` still opens later mail: `identity_from_before_a_passphrase_change_opens_no_later_mail` is
expected to fail. No fix was tried. It needs a new storage key, and the store's re-encryption beside a running daemon. The old
file would still hold the client's private keys, so only a revocation ends its use.
