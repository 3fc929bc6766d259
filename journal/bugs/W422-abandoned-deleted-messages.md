# A directory download abandoned deleted messages

**Found.** A model read it in the code of 0.4.0.

**Cause.** A scan erased the deleted messages of each held peer, and an incomplete download can withhold any client.

**Fix.** The scan skips a withheld client.

**Tests.** `deleted_message_is_still_resent_after_a_download_that_has_withheld_its_recipient`.

**Cost.** The messages to a revoked client are erased only after the download.
