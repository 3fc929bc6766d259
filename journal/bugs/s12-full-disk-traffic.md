# A full or slow disk showed that a client has mail

**Found.** A model's [review](../invariant-review.md) stated it as O1 and O2.

**Cause.** Mail decides when the disk fills. Downloads then stayed in memory, and were repeated after a restart. A copy-on-write
file system may also refuse to overwrite `requests.state`.

**Fix.** The daemon keeps a spare file, which it shrinks when the epoch, the directory or `requests.state` finds no space.
The store writes only after that file has its full length again, so mail gets no released space. No copy-on-write file system
was tested.

**Tests.** `traffic_after_a_restart_on_a_full_disk_is_that_of_an_idle_client`.

**Joins.** A model that tested the fix let 1,020 mailboxes join while the disk was full. The directory outgrew the reserve, and the
restarted client downloaded 449 KB instead of 83. The reserve now has space for two directories at the client capacity
(`traffic_on_a_full_disk_is_unchanged_while_many_clients_join`).

**Cost.** Calculated for 6,250 mailboxes, the reserve and the directory take 5.9 MB. A first version reserved a fixed 4 MiB, which left a
client of a small network on a volume of that size no space for mail. While the reserve is incomplete on a full disk, cancelling,
blocking and deleting fail like sending, and no mail leaves.

## A slow disk

**Cause.** A commit of mail delays other fsyncs on its device. A request waited for those of `requests.state`, and the synchronizer for
those of the epoch and the directory.

**Fix.** Two tasks write these files, and nothing waits for them. The write of `requests.state` still starts 0.08 rounds before the
request, and a round is skipped if it has failed by then. An earlier reservation would only have raised the bound.

**Tests.** `traffic_is_independent_of_delayed_writes_of_the_request_file` and
`traffic_is_independent_of_any_delay_of_the_files_that_shape_requests` failed before.

**Cost.** A client that crashes during a delayed write resumes from an older state. It repeats a download, or can build a second
sharing for a round, as a restored one can. The servers [reduce those to one](../../docs/protocol/correction.md#two-sharings-of-one-input), and the confirmation
names the cell.

## Open

Each test is expected to fail.

- Servers can see that older state after such a crash (`traffic_after_a_crash_is_independent_of_a_delayed_write`). A request that uses a
  download either waits for its write or does not. Waiting was the first design, and showed every delay without any crash. Otherwise, a crash
  before the end of the write loses the download, and the client must repeat it. Only a client that stores no download avoids both, and
  it would download the whole directory at each start, and forget the chain that protects it from old signers.
- A directory outgrows the reserve if the organizer raises the capacity while the disk is full
  (`traffic_on_a_full_disk_is_unchanged_after_a_rise_of_the_client_capacity`). Nothing can be stored on a full disk beyond the reserve, so
  that would have to cover the highest possible capacity. A fixed reserve of 4 MiB has already failed on small volumes, as described above.

A model built two attempts, and ran the 105 tests that `cargo test -p qpost-client --lib -- session::tests small_disk` selects. Neither was kept.

| attempt | result |
|---|---|
| Each start discards the stored epoch and admissions. | Both open tests show equal traffic, and 6 others fail. Five cannot queue a text after a start. In the sixth, a client with a damaged `bootstrap.bin` delivers nothing. It also leaves an older `requests.state` visible, by reading. |
| The reserve covers 65,536 mailboxes, the most that an order may set. | The second open test shows equal traffic. The reserve takes a calculated 59 MB, and a client with less space can store no mail: `client_with_mirrors_and_a_reserve_fits_on_a_small_disk` fails. |
