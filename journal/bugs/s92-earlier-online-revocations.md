# S92: an upgraded or restored client had no copy of earlier online revocations

**Found by** a model that read the code, and confirmed by another with simulated servers.

**How it showed.** Clients submit the orders of online keys again after a restart, which can discard every other copy. A client of release 0.2.0, or a
restored one, had only the revoked identifiers, and so submitted nothing.

**Cause.** Orders were stored only during the download of an unknown revocation.

**Fix.** A client that starts with revoked identifiers and without `online-revocations.bin` downloads the list again.

**Test.** `orders_of_known_online_revocations_are_downloaded_if_their_file_is_missing` failed before. The simulated servers had hidden the bug,
because they ignored the start index of a request for online revocations.

**Cost.** One more download of the list per device. It follows from public files alone, and not from mail.
