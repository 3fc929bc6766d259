# T495: the loosened tests of the device and the page

A model that had not written these changes compared each with release 0.4.0.

| test | change | verdict |
|---|---|---|
| `wipe_overwrites_the_links_of_a_running_client_and_spares_other_files` | It exempted a `directory.bin` with a second hard link. | The old check contradicts the rule that a wipe touches no other client's file: the clients of a local network share that one. The file must now stay identical. `wipe_overwrites_each_downloaded_file_except_a_directory_with_another_link` confines the exemption to the two files of the directory, and only while they have another link. |
| Four in `session/tests/restarts.rs`, one in `revocations.rs` | They restarted the client after changing its directory. | The old checks were right. A running client reads only its copy in memory, so `reload_directory` changes that. Each test runs both ways. |
| `partial_directory.rs` | Its set-up restarted four clients. | Restored, through `reload_directory`. |
| `read_errors.rs` | It restarted the client, so that the errors occur. | The old check, that a running client meets the errors, contradicts the fix of S459. The test now also runs without a restart, and then requires that mail arrives and that no read occurs. |
| `remove_client_copies` in the server's `restart.rs` | It wrote an empty list, and restarted the clients. | Restored: it removes the file and the copy in memory, and the clients keep running. |
| `device.test.js`, **Mark all as read** | It dispatched the click to a button that could be hidden. | Restored. The test first gets two further unread messages, since its scrolling had left none. |
| `device.test.js`, the wipe | The page came from the disk, because the exiting client serves it for only 1.5 s. | The old check was right, and showed a race of the product. The lock screen now shows the result without a reload, and the test uses the client's own page. `exiting_daemon_serves_its_page_but_no_mail` covers the 1.5 s. |

In the test of a stop, which 0.4.0 did not have, the reloaded page still comes from the disk. That document used to serve the
following tests too, so the test now ends with a reload from the client.

## Tests that were made strict again

| test | what was wrong | now |
|---|---|---|
| A wipe during a backup | It suspended the command in its hash, after which that ends by itself. It passed without the fix of S647, and was removed. | `wipe_of_a_running_client_succeeds_during_a_backup` suspends the command while that has its keys and waits for the daemon. It fails without that fix. |
| `open_prompt_has_no_copy_of_the_seed_after_a_lock` | It checked nothing unless it ran as root. | It opens the child's memory before that protects itself, which any account may do. It passed as an unprivileged one. |

Another model found both as strict or stricter.
