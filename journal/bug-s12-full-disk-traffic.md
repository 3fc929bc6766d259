# A full or slow disk showed that a client has mail

**Found.** A model's [review](invariant-review.md) stated it as O1 and O2.

**Cause.** Mail decides when the disk fills. Downloads then stayed in memory, and were repeated after a restart. A copy-on-write
file system may also refuse to overwrite `requests.state`.

**Fix.** The daemon keeps a spare file, which it shrinks when the epoch, the directory or `requests.state` finds no space.
The store writes only after that file has its full length again, so mail gets no released space. No copy-on-write file system
was tested.

**Tests.** `traffic_after_a_restart_on_a_full_disk_is_that_of_an_idle_client`.

**Cost.** 256 KiB and twice the size of the directory. A first version reserved a fixed 4 MiB, which left a client on a volume of
that size no space for mail.
While the reserve is incomplete on a full disk, cancelling, blocking and deleting fail like sending, and no
mail leaves.

**Open.** A request is still late if a commit of mail delays the fsyncs of `requests.state` by nearly 0.08 rounds:
`traffic_is_independent_of_delayed_writes_of_the_request_file` is expected to fail. No fix was tried. A request must follow its
durable reservation, so an earlier reservation would raise the bound but not remove it.

**Still open.** A model that tested the fix let 1,020 mailboxes join while the disk was full. The directory outgrew the reserve, and the restarted
client downloaded 449 KB instead of 83 (`traffic_on_a_full_disk_is_unchanged_while_many_clients_join`). Sizing the reserve by the client capacity has not been tried.
