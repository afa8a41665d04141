# An accepted loss can undo revocations

A node goes down. A token is then revoked, or is not. The other nodes lose their disks, and the operator accepts the loss. The one folder that is left is the same in both histories, so the cluster accepts the token in both or in neither.

**Tried as a refutation:** ending every named token with the loss. That is safe, but locks each application out at the end of a recovery until it has a new token, to guard against a case of which the operator was told: `access revoke` had exited with 1 and named that node, unless the folders are old copies.
Asking for each token would come to the same, since the operator can revoke from the list.

So the command prints the tokens that hold. `tools/bounds/accepted-loss-names-tokens` requires that, and with `CONTROL=1` that a revocation which succeeded stays.
