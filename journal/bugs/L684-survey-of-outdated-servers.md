# L684: five outdated servers could supply the base of a restart

**Found by** a model that read the survey's code. Another reproduced it in the simulation.

**Cause.** A survey used the rendezvous names only if fewer than 5 servers answered. If those that the organizer knew had an old state, and led to no current member, the restart
discarded all later mail.

**Fix.** Every survey asks the names.

**Test.** `survey_uses_the_names_although_five_outdated_servers_answer`.

**Cost.** A name whose servers do not answer delays each survey by up to two minutes.
