# L642: a subdirectory made the wipe erase a server's key

**Found.** A model that read the wipe's code. With a subdirectory named `new-client` or `reserved-space` in a server's directory,
`client wipe` on that directory erased the server's `identity.key`.

**Cause.** Any entry with the name of a client's file marked the directory as a client's.

**Fix.** A subdirectory is no marker.

**Cost.** None.

**Test.** `wipe_refuses_a_server_with_a_subdirectory_that_is_named_like_a_file_of_a_client`.
