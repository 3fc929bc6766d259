# Clients refused valid epochs

**Found.** Models that tested the programs saw clients refuse an epoch of four key holders, and every epoch after the loss of
`epoch.bin` once t had been lowered.

**Cause.** The client required five holders where the ledger requires 3t + 1. Only `epoch.bin` recorded that the invitation's
bound was lifted.

**Fix.** The client uses the ledger's formula, and keeps a lowered bound in `threshold.bin` too.

**Tests.** `client_without_its_epoch_file_accepts_the_lowered_threshold_and_four_key_holders`.

**Cost.** One small file after t has fallen.
