# S482: a restart undid the announcers and the rendezvous names

**Found by** a model that tested the organizer's tools on processes.

**How it showed.** After a restart from lagging servers, a dismissed announcer wrote to everybody, although the organizer's directory had imported the later list.

**Cause.** The restart's order repeated only revocations. The registry did not record a list that it had signed.

**Fix.** The registry (version 6) keeps the latest signed or imported announcers. The restart repeats them, the rendezvous names and the added mailboxes.
`restart sign` lists them, and asks for those that the directory may lack. A new list's version also exceeds that of the last signed one, whatever the clock.

**Test.** `restart_repeats_each_setting_that_only_the_organizers_directory_has` failed before.

**Cost.** As with revocations, a restart also applies a list that was signed and never submitted. `restart sign` prints it.
