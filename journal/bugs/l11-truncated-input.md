# `send` accepted part of a text

**Found.** A model that tested the programs found that a paragraph of 6,000 bytes that was pasted at the prompt arrived with
4,096, and that `PRODUCER | qpost send NAME -` delivered `-` if the producer took over 250 ms.

**Cause.** Linux discards the excess of a line in canonical mode. The check for unused input had a timeout, because a caller may
keep an idle pipe open.

**Fix.** `send` reads the terminal in non-canonical mode, and handles the editing keys itself. It consumes an overlong paste
before it refuses it, since the shell would run the rest. `-` means standard input. With a text argument, it waits for data or
the end of a pipe that its caller does not hold, also behind a wrapper such as `timeout`.

Refusing lines of 4,095 bytes was rejected: a backspace after the paste conceals the truncation. Waiting for every pipe would
hang callers that leave one open.

**Tests.** `line_from_a_terminal_is_whole_or_refused`, `text_of_a_slow_pipe_is_sent_or_refused`.

**Cost.** Ctrl+Z is ignored at the prompt. The text `-` needs standard input.

**Open.** A caller that passes a text argument, and itself writes to the pipe over 250 ms later, gets `EPIPE` instead of a
refusal. The argument is sent whole.

**Second test.** Another model found that the first version ignored a Ctrl+D from before the prompt. That is fixed:
`end_of_file_key_before_the_prompt_ends_the_text`. It also piped a text into a shell function that passes a text argument. The
pipe is still ignored there, because the process has the same input and parent as in a `while read` loop, which must keep
working. `text_argument_is_refused_with_a_pipe_into_a_shell_function` is expected to fail.

**Why no rule can tell the two apart.** Let `f() { read t; qpost send ana "$t"; }`, and compare:

```sh
printf 'a\nb\n' | { f; }      # b is dropped, so send should refuse
printf 'a\nb\n' | { f; f; }   # b is the next message, so send must succeed
```

Until the first `send` exits, both have the same processes, descriptors, arguments, environment and pipe content. They differ only in what the
shell will do later. `send` must answer both alike. Refusing would fail all but the last message of every released `while read` loop, and
those rarely check the exit status, so it would lose more mail than it saves. The accepted argument is always sent whole. The caller's count of
bytes read, in `/proc`, would separate the test's script from a loop, but not these two, nor a function that has run any other command.
