# One reboot stops a space whose small node has withdrawn

**Found** by a model that had not written the code. It is mended. **Kind:** unavailability until an operator acts; no loss. New since 0.4.0. **Promise:** a cluster recovers by itself from one reboot.
**Takes:** three nodes, one of them small, a space that outgrows it, and one reboot of a large node.

**Steps.** Heaps of 500, 500 and 96 MB. Write 170 MB; node 3 withdraws. Kill node 2, remove its witness as a reboot does, and start it on its whole folder.
**Expected:** reads work again. **Got:** "electing a leader", and 503 for reads, for all of the 25 or 60 s that were watched, with all three processes alive and two whole copies. A wiped node 2 ends the same way.
**How often:** 3 of 3 with the fix of recalled-small-node-dies, and 1 of 1 before it, where node 3 also died. The control passes. So does 0.4.0, which refuses writes after 55 MB.

**Ways out.** Restarting node 3 with a large heap gave all 17,000 rows in 4 s. `cluster remove 3` refuses without `--accept-data-loss`, which was not tried.

**Cause.** An unsure voter becomes sure by a commit, which needs a majority of sure voters or every voter. Both include node 3, which cannot take the entries (`Headroom`).
`Capacities.isSpare` lets the space grow past a voter even where no other node can take its place. A dead node has the same effect, but can be started again.

## The fix: a voter abstains

An unsure voter needs two things from the third, and the entries are neither. It must learn that no vote which it has forgotten elected somebody, and the third must never again make a majority with the folder that is being supplanted.
A voter shows the first by being in the leader's term. It ensures the second by taking a new boot id, under which it is unsure. So a leader that lacks only some laggards asks them to do that (`Raft.abstain`), and commits with all the rest,
if those are a majority. The abstention ends when the leader names the voter anew, since only that can make it sure.

| Option | Why not |
|---|---|
| Withdraw only where the replicas can be rebuilt | One small or full node of three would stop all writes again. A node can also be outgrown while it is away. |
| Demote the outgrown voter to a learner | Then it could not help after being given room, if one of the other two had died. Every reader of a group's members would need a case for it. |
| [A proof of a clean stop](../proving-a-clean-stop.md) | The rebooted node here was killed. It may also have been wiped. |
| Confirm the term, and stay sure | The abstainer lacks the entry that names the new folder, so it and the old folder could elect a leader without the newer commits. `RestartRuleTest` shows that. |
| A new message between replicas | It would close a link to 0.4.0. A call to the node is refused harmlessly, so it works before `cluster finalize`, and its reply cannot be a stale one. |

The first version passed the reported case, and failed two neighbours in `OutgrownNodeTest`.

- **Both large nodes reboot.** The new leader knows neither what is committed nor how large the state is. The outgrown replica took entries in that case, since it might be needed, and passed its memory budget.
- **The disk is too small, not the heap.** The node returned for the election, caught up until no byte was left, and could not save its abstention.

Now a replica takes entries that may not fit only if the other voters that it reaches are no majority, or after the leader has asked for 3 s.
One case still failed, and our first guess, too much unsynced log, was wrong. While the large node was down, the small one was needed, and filled its disk in a hopeless attempt.
So a node whose disk is full also weighs a leader's state against its free bytes.

## Left

- A disk with no room at all saves no vote, so its node cannot abstain. Status says to free some space.
- After an abstention the small node is unsure until it has caught up. If a large node then dies, giving the small one room is not enough.
- If all three reboot, the small node has forgotten that it is outgrown, and may take entries until its heap is full. This is from reading.
- **Expected to fail.** `OutgrownNodeTest.knownIssueAPartnersRebootStopsTheSpaceIfItsDiskIsWhollyFull` shows the full disk. With few partitions, one reboot does not, probably because the log has room written ahead. It takes a restart of the small node, a second reboot, or 100 partitions.
