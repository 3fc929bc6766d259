# Wrong answers of the operators' tools

Models found these by using the commands.

| problem | chosen | rejected |
|---|---|---|
| Root's commands left files that the directory's owner could not open. | `main` finds `--dir` of any command, and becomes the owner of its key. | A refusal breaks root's working status scripts. `chown` would have to cover each place that creates a file. The directory's owner alone is wrong for a root container on a user's directory. |
| SIGHUP killed a process without a handover. | It is a graceful stop if the output is a terminal, and is ignored otherwise. | Always stopping overrides `nohup`. Never stopping leaves a client unlocked after its user has closed the window. |
| An import ignored a changed mailbox count. | It refuses the row. | Applying it needs a new invitation, which would silently cost the editor their device. |
| `network status` had no exit code for an outage. | `--check`, and `is_delivering` | As the default, it would fail the first step of the restart guide, and existing scripts that read the verdict. |
| The monitor reported an outage when 40% of the servers refused new connections, although rounds committed. | The verdict follows the commits. The alert becomes a warning once a round that began after the first such query has committed. | One query cannot tell these servers from ones that failed a second ago. Waiting for the next commit would delay the output by two rounds, during an incident. |
| `server status` kept "reachable: yes". | That needs a probe within five rounds. | Counting every round without a probe says "no" when the other servers are down. |
