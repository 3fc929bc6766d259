# H509: a backup from before the founding could not import the members

**Found by** a model that restored the organizer's directory on processes.

**Cause.** The import compared the epoch's parameters with the registry's, and failed without any. Its advice would have signed a second genesis.

**Fix.** It adopts the verified epoch's parameters.

**Test.** `copy_of_the_directory_from_before_the_founding_catches_up` failed before.
