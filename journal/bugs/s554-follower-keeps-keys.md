# S554: a follower kept the keys in readable memory after `lock --stop`

**Found.** A model that tested the programs. It read the seed from `/proc/PID/mem` of an `inbox --follow` that had started before the daemon.

**Cause.** Only the daemon protected its memory, and `LocalClient` never dropped its identity.

**Fix.** Every process protects its memory before it reads a passphrase. A command's keys have a
[lease](s551-lock-during-key-derivation.md), and a thread drops them at its revocation, whatever the command waits for. A later tester
found copies of the seed on the stack of a waiting prompt, so a command also overwrites its stack after each use of the keys.

**Cost.** A follower of a stopped client ends at `client lock`.

**Tests.** `key_leases::follower_of_a_stopped_client_ends_at_a_lock`, `follower_loses_its_keys_at_an_idle_lock_of_the_daemon`,
`memory_of_a_command_with_the_passphrase_is_protected` and, as root, `open_prompt_has_no_copy_of_the_seed_after_a_lock`.
