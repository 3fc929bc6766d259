# W82: a restored founder at a new address waited without a hint

**Found by** a model, on real processes. `server status` said "starting or joining", and the log was empty.

**Cause.** A founder's `identity.key` lists no other server, and members dial only its earlier address. The status had no finding for an empty list.

**Fix.** The status says that the server knows no bootstrap server, and names the setting.

**Test.** `joining_server_names_what_prevents_the_join`.
