# A locked client's files named their owner

**Found.** A model that tested the programs found that `directory.bin` ended at the owner's entry, and that file lengths gave
the name's length and the mailbox count.

**Cause.** The directory was split where the first download ended. Nothing was padded, and `requests.state` had a plaintext
length.

**Fix.** The split is at the last multiple of 257 entries. With a passphrase, the identity is padded to 128 KiB and
`requests.state` to the size for 256 mailboxes. Its length is encrypted. The first run converts earlier files.

**Tests.** `directory_files_do_not_depend_on_when_the_client_joined`,
`file_lengths_do_not_depend_on_the_name_or_the_mailbox_count`, `first_run_pads_the_files_of_a_released_client`.

**Cost.** 4.1 MiB for a client with a passphrase, and 128 KiB in its backups.

**Open.** The end of the list, like the files' times, shows when the client was last online. That narrows down a client that
stopped directly after it joined.

**Second test.** Another model found that padding replaced an identity of 0.2.0 without erasing it, also ahead of a passphrase
change. That is fixed: `passphrase_change_erases_the_identity_of_a_released_client`.
