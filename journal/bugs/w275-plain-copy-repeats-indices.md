# W275: a plain copy repeats inbox indices and outbox identifiers

A model found this by reading the code. A restore raised both counters to the Unix time, but a detected plain copy did not. A script that followed
the original's inbox thus skipped the copy's first messages, and an outbox identifier could name two messages.

**Cause.** Restores and copies each had their own list of consequences. Both now call `record_restore`. The copy of a client that has never had a
store gets the same counters.

**Test.** `plain_copy_repeats_no_inbox_index_or_outbox_identifier_of_its_original`.

## A copy also has the backup keys of its time

A copy from before `forget-backups` announces the forgotten backup again. That became a limit.

| option | why not |
|---|---|
| A detected copy drops its backup keys. | A move looks the same. Every move would end the backups' access to later mail, which loses mail whose sender is gone. |
| Contacts remember withdrawn keys. | Two stores continue one state: one withdraws, and the other announces. A contact cannot tell which is the owner, and new contacts have seen no withdrawal. |
