# L801: a restore supersedes the other of the two newest backups

**Open. Found** by a model that tested restores on processes, in one run each on this release and on 0.4.0. A user makes two backups, restores the newer, exchanges mail, and then restores
the older. That cannot decrypt the mail since the first restore, and says so. A random workload lost 7 texts with this history.

**Cause.** A restored client announces only the key of its own file.

**A failed attempt.** Each backup listed the other announced key, and a restored client announced both. The tester's case then passed on processes. But the thief of the older
file read all later mail although `forget-backups` had ended that, which `restore_of_a_forgotten_backup_revives_no_other` showed. That leak is worse, so it was undone.

**No automatic fix can serve either file.** A file decrypts later mail for its owner exactly if it does for a thief. Let A be the older backup, and B the newer.

| restored | history that requires access | history that forbids it |
|---|---|---|
| B, and A must read | The user makes A and B, and loses the device. | The same, but the user runs `forget-backups` last, because A is stolen. Without a contact, nobody has to be told, and the command needs no network. |
| A, and B must read | The user makes A and B, exchanges mail, and loses the device. | The device is seized after A. Its thief makes B, and exchanges the same mail. A key that a copy plants must end at the next exchange. |

In each row the restored file, the servers and all contacts have the same state in both histories, so the restored client and its contacts act alike in both. The first row also
holds with contacts, for a new one that writes while the others are offline.

| considered, not built | why not |
|---|---|
| A contact keeps A's key if its latest list has that and the restored client names it | It serves only the first row, and not the tester's case, whose contact never had that key. A contact that has missed a withdrawal would no longer be told by the next message. |
| An option of `client restore` that names the other file | Only the user knows which history is true, so this would separate both rows. It needs both files at the restore, and helps no user who omits it. |
| The client also sends each withdrawal to itself | It serves only the first row, only within the retention period, and only for new backups. `forget-backups` would need the network, and one whose cell has not left would be undone. |

`client restore` and the manual now say that a restore supersedes the other backups. The client keeps the undecryptable cells, and `client recover` with the first restored file reads them.

**Review.** Another model checked the proof, and restricted it to a restore without further input. It also corrected the new message, which had promised the end of the access too early.

**Test.** `second_newest_backup_reads_mail_after_a_restore_of_the_newest` is expected to fail.
