# L2: refused submissions used up message keys

**Found by** two models that tested release 0.2.0. After an outage the sender saw `delivered`, and the recipient could not decrypt.

**Cause.** Each retry was encrypted under a new Olm message key. `vodozemac` keeps 40 skipped keys in each of 5 chains, and skips at
most 2,000. So 41 refusals lost a saved cell that was committed late, and 2,001 lost all later cells.

**Fix.** Both sides changed, because neither change suffices alone.

- The sender stores each ratchet message until its delivery, and repeats it for an equal payload. The envelope is new, so servers
  see no repeat.
- The recipient stores the receiving chains itself, and converts the released pickles when it reads them. Without any refusal, 12
  mailboxes can commit over 40 cells before an earlier one. The longer gap of 2^18 also recovers conversations that 0.2.0 has broken.

Sending dummies after many refusals was rejected on paper: submissions that are saved and then lost would still use keys.

**Tests.** `refused_submissions_use_one_key_and_an_earlier_cell_decrypts_after_them`,
`cells_that_are_committed_in_reverse_order_all_decrypt` and `cell_decrypts_after_twenty_later_exchanges` failed before the fix.
`released_chain_keeps_its_skipped_keys_and_crosses_a_long_gap` covers the conversion.

**Cost.** The sender stores up to 4.3 KB per undelivered cell, and the recipient up to 0.6 MB per session. The two HMAC calls of
Olm's chain step are now in this project, and a test converses with an unmodified session of the library. A retry still takes a key
if its content has changed or 32 rounds have passed, so 2^18 such retries without one arrival would exceed the gap.
