# H100: a running server never repairs a damaged chain element

**Found by** a model that read the code, and confirmed in the simulation. Each of 7 servers had lost one of two elements, and a returning client
that needed both sent nothing.

**Cause.** The store checked its files only when it was opened. A later failed read refused the request, and had no other effect.

**Fix.** A failed read marks the element. The server downloads its page from a peer, and rewrites each unreadable file whose element has the hash
that it had when it was stored. The index is not truncated as it is at a start, because a server without all elements signs no handover.

**Test.** `running_server_repairs_chain_elements_that_a_request_finds_damaged` fails without the fix.

**Cost.** 32 bytes of memory per element. Until a peer supplies the element, the server asks again every eighth of a step.
