# A client without a terminal, and on other systems

A model did this work. It had no Windows or macOS machine.

## The setup page

| option | result |
|---|---|
| A bearer token, as in the local API | Rejected. The page can stay open after its process has ended. Another user's program on that port would get the invitation and the passphrase. |
| AES-GCM under a key in the link, for requests and responses | **Built.** It also authenticates both, and needs no login state. |
| Setup routes in the daemon | Rejected. Every route would need a state without a client. |

A new client has no preselected connection, because either default is wrong for somebody: Tor may be absent, and a direct connection shows the address.

## Windows

| difference | decision |
|---|---|
| A file's lock blocks other handles' reads, and commands read `api.json` only while it is locked. | qpost locks one byte beyond any content. Wine does not enforce such locks, so this follows from Microsoft's documentation alone. |
| `MoveFileEx` cannot replace an open file. | The standard library's `rename` can, on NTFS since Windows 10. Wine 8 cannot, so a passphrase change failed there. It now keeps the old file by a hard link instead of a handle. That code has a test on Linux, but has not been run under Wine. |
| `File::unlock` failed under Wine with a lock violation. | The command closes the file instead. |
| `SO_REUSEADDR` lets a second process listen on a port. | It is off. |
| Wine's creation times change. | Each start there counts as a plain copy. NTFS keeps them. |

Under Wine, `send` also missed a text in a Unix pipe beside a text argument.

```sh
# With rust-src and MinGW. Wine 8 also needs a bcryptprimitives.dll that exports ProcessPrng.
RUSTC_BOOTSTRAP=1 cargo build -Zbuild-std --target x86_64-pc-windows-gnu -p qpost
```

## macOS

The same command for `aarch64-apple-darwin`, with `zig cc` for the C code, compiled every crate. The link failed for lack of the CoreFoundation framework.

## What has run

This describes commit e3cc622f.

### Operating systems

| system | what has run |
|---|---|
| Linux, x86-64 | All tests |
| Windows, x86-64 | Nothing on Windows itself. The MinGW build has joined, sent, read, and restored a backup under Wine 8, with a substitute for `bcryptprimitives.dll`. A passphrase change fails there, because Wine cannot replace an open file. |
| macOS, arm64 | Nothing. All of it compiles, but it has not been linked, which needs Apple's SDK. |

On Windows, keep the directory on NTFS in your user profile, whose permissions it inherits. `send` takes no typed text there, because the console cuts long lines.
