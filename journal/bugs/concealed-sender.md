# An entry committee could conceal a new sender

Found by a model that read the code.

A client took the length of the directory from its entry committee. If 9 of its 15 members repeated an old length, the client believed its directory complete. It
then dropped a new sender's delivered cell after 8 rounds without a notice, searched that sender's pages without its key, and took the cell of an added
mailbox for a copy. The last also happened during an honest, slow download.

The mailbox reply now states the length at its commit, under its authenticator. That raises the download's target, and alone decides whether the directory is
complete. Until then, the cell of an unknown mailbox stays in the backlog whatever its body, so a copied body probes nothing.
