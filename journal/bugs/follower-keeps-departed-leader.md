# A follower beyond a cut kept a leader that had left

- **Found by** the simulator: seed 1200014138 at 26b81c94, the one failure of 30,000 fresh seeds.
- **How it showed.** No snapshot could be made during a partial cut, although every partition had a leader and a majority.
- **Cause.** During a move, node 8 followed partition 2's leader [by a detour](cut-link-stops-elections-and-moves.md). That leader handed over and deleted its replica.
  Its successor ended the move without seeking a detour, so node 8 never heard of it. Node 8 kept asking the old leader whether it still led, but a node without the replica dropped whatever came by a detour.
  Node 8 also led partition 0. Its posts for partition 2 went to the old leader, came back, and ran out of hops.
- **Fix.** A node without the replica answers by a detour as it does directly. A deposed leader also tells the members that it reached by one.
- **What failed on the way.** The first half mended the seed. But a node questions only one of its leaders a second, so with many replicas the stall still lasted long.
- **Cost.** One message to each such member. Both are messages of 0.5.0.
- **Test.** `LeaderBeyondACutTest` has a test that fails without each half. With the fix on that commit, the seed passes.
