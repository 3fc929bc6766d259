# W22: `send --wait` never returned on a revoked device

**Found by** a model that tested the fixes after 0.2.0, on processes.

**Cause.** The wait ended for a revoked recipient, but did not check the sender.

**Fix.** It fails as soon as the status says that the device is revoked.

**Test.** `send_stops_waiting_once_its_device_is_revoked`.
