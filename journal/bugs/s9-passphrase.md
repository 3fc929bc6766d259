# Passphrases were misread, or changed by a failing command

**Found.** A model that tested the programs found that a file with one word per line gave a passphrase of one word, that a byte
order mark became part of it, and that `client passphrase` changed a read-only identity and then failed.

**Cause.** Only the first line was read, unchanged. The old file was first written after its replacement.

**Fix.** A new passphrase's file must have one line. The mark is removed, and unlocking also tries the marked form that earlier
releases stored. Write access is checked first, and a later error says that the new passphrase may be in effect.

**Tests.** `passphrase_file_is_used_whole_or_refused`, `released_passphrase_with_a_byte_order_mark_opens_with_or_without_it`,
`passphrase_change_of_a_read_only_identity_has_a_true_result`.

**Cost.** A wrong passphrase takes two hashes.

## An old `identity.key` opened later mail

**Cause.** A change of the passphrase kept the storage key.

**Fix.** Each change adds a storage key to `identity.key`. All writes use the newest, and reads try each. The database copies a page
before it changes it, so later mail is only under the new key. The keys of the texts and ratchets are rewritten at once, so the old
file opens no earlier text either. Later backups and page sessions use the new key too. A running daemon reads the new file, for
which the command sends it the key that the passphrase derives. A change is refused if the file differs from the one that was
unlocked, since it would drop a key. So is an opening of the store: a model that tested the fix found that a command which had
unlocked the old file reported an intact store as damaged (`identity_that_was_unlocked_before_a_passphrase_change_reports_no_damage`).

**Tests.** `identity_from_before_a_passphrase_change_opens_no_later_mail` failed before, and
`old_identity_opens_no_key_of_a_text_and_the_new_one_opens_all_mail` tests a second process.

**Cost.** A saved copy of `identity.key` no longer opens the store after a change. An open page needs a new link after the daemon's
next start.

## An old `identity.key` opened the names of contacts

**Cause.** The pages that no commit had rewritten kept the old key, in the database and in its mirror.

**Fix.** After a change, every such page is encrypted again in place, in batches of 128 between other operations. Each batch is first stored
in a journal, from which the next opening repairs a torn page. A record marks the end, and an opening without it repeats the work.

**Tests.** `old_identity_opens_no_page_after_a_passphrase_change` found 386 such pages before.
`pages_that_a_crash_tears_during_their_reencryption_are_repaired`.

**Cost.** A change reads and writes the whole store, and needs 0.5 MB of free space.

**Limit.** The old file has the client's private keys, so only a revocation ends its use on the network.
