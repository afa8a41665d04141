# One cut link stopped elections and moves

- **Found by** an outside test of the core, by a model.
- **How it showed.** After a reboot of the node that reached both others, partitions elected nobody. A move never ended if its newcomer was cut off from the leader.
- **Cause.** An election beside an unsure replica needs every voter, and a newcomer needs its leader. Consensus took no detour.
- **Fix.** `Bypasses`: a replica seeks a detour if its election is stuck, or if it leads during a move. Its peers answer the same way. A healthy leader ignores the follower that it has lost, as before.
  0.5.0 already passes such frames on and reads them, so nothing is gated; it only does not answer by a detour.
  Teaching the planner about links would have mended moves alone, and only where another node is free.
- **Cost.** Such a group's entries cross the node in between until the link is mended or the leader changes.
- **Test.** `RemediesTest`, and `PartialCutTest` for [four voters that are split in halves](even-voters-split-by-cut.md).
