# One reboot stops a space whose small node has withdrawn

**Found** by a model that had not written the code. It is open. **Kind:** unavailability until an operator acts; no loss. New since 0.4.0. **Promise:** a cluster recovers by itself from one reboot.
**Takes:** three nodes, one of them small, a space that outgrows it, and one reboot of a large node.

**Steps.** Heaps of 500, 500 and 96 MB. Write 170 MB; node 3 withdraws. Kill node 2, remove its witness as a reboot does, and start it on its whole folder.
**Expected:** reads work again. **Got:** "electing a leader", and 503 for reads, for all of the 25 or 60 s that were watched, with all three processes alive and two whole copies. A wiped node 2 ends the same way.
**How often:** 3 of 3 with the fix of recalled-small-node-dies, and 1 of 1 before it, where node 3 also died. The control passes. So does 0.4.0, which refuses writes after 55 MB.

**Ways out.** Restarting node 3 with a large heap gave all 17,000 rows in 4 s. `cluster remove 3` refuses without `--accept-data-loss`, which was not tried.

**Cause.** An unsure voter becomes sure by a commit, which needs a majority of sure voters or every voter. Both include node 3, which cannot take the entries (`Headroom`).
`Capacities.isSpare` lets the space grow past a voter even where no other node can take its place. A dead node has the same effect, but can be started again.

**Possible fixes.** Let a small node withdraw only where its replicas can be rebuilt elsewhere, or let an outgrown voter confirm an unsure one without the entries.
**Elsewhere,** by reading: a withdrawn node whose disk is too small to catch up.
