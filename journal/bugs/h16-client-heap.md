# H16: a client's heap grew in the soak

**Found by** a model, in the [soak](../soak.md). A process with 15 clients grew by 2 to 5 MB in 900 rounds.

**Measurement.** A simulated client sent and received a message every 4 rounds. These are the live bytes that each part frees at its end.

| rounds | tasks | worker and builder | store |
|---|---|---|---|
| 100 | 274,371 | 17,964 | 127,610 |
| 560 | 274,359 | 20,652 | 135,466 |
| 2,200 | 274,359 | 20,852 | 152,982 |

Without mail the store stayed at 93,854 bytes. So the client leaks nothing here: the worker stops at its 256 remembered versions, and
only the open database grows, by about 12 bytes per round of this load.

**Not explained.** That accounts for under 1 MB of the soak's growth. The system allocator and the lab's own state were not measured.

**Test.** `heap_of_a_client_with_mail_grows_by_under_75_bytes_per_round`.
