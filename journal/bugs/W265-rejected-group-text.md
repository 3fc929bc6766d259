# W265: a rejected text to a group stays delivered

Found by a model, in seed 1588 of the groups' model test. It is not fixed.

The writer is removed in round 15, and writes in round 20, so the members reject its cell. Four restarts lose rows. It is added again in round 94, after
its epoch of 80 rounds has ended. It then shows the text as delivered, and the members report a gap before its next text. The likely cause is that the
writer forgets a text whose cells have expired before any notice of its removal reaches it. That is not confirmed.

Two more of the first 3,000 seeds fail. In 1021, a restored owner confirms a removed member, which the threat model lists. In 1859, the modelled user has
not confirmed the members by the end of the run.
