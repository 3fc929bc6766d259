# W30: a failed command left a valid invitation

**Found by** a model, with an injected failure of the fsync of the `--output` directory. The registry was rolled back, but the file stayed, so two
invitees got one id.

**Cause.** That fsync follows the rename.

**Fix.** The failure removes the new file. If the file still exists, the registry keeps its tokens, and the error says so.

**Test.** `commit_fails_if_the_directory_cannot_be_synced`.
