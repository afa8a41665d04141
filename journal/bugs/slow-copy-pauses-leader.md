# A follower behind a slow link stopped a sound majority for the whole of its copy

**Found** by a model that had not written the code. It came with [counting old states](../counting-old-states.md); 0.4.0 lost a node under the same load.

**It showed** on three heaps of 200 MB, with 84 MB rewritten by each run, when node 3 returned behind 8 Mbit/s. In two tries of three a run stood for over 30 s, and a write
of one tuple got 503. In the third, pauses reached 24.5 s.

**Cause.** A copy holds a frozen state in memory. When the room for that ran out, the leader gave up the first copy and waited for the second, so that a busy group would be repaired
at all. The pause was the state's size over the link's rate.

| Option | Why not, or why |
|---|---|
| Bound the wait | A follower whose copy takes longer than the bound never gets one, and each attempt still pauses the leader. |
| Always give the copy up | A busy group stays at two replicas for good. |
| Send the checkpoint that is already on disk | It may be larger than the size that a small follower has agreed to take. |
| **Write a fresh checkpoint, and send its file** | The file holds no memory. The leader waits at most for its own disk, as it does for any checkpoint. The follower gets the same messages as before. |

A first copy still comes from memory, since that costs no disk and nearly always has room. An open file keeps its blocks after a later checkpoint has replaced it,
so such a copy is given up if the disk fills.

**Result.** Under the same load and link, the slowest of about a hundred runs took 4.4 s, on a busy machine. That was the first, before the follower returned.
A follower whose link is slower than the writes cannot catch up until they ease; only pausing the leader had ever let it.

**A wrong guess.** In the simulator a write still waited 0.7 s, on a fast link too. The guess was that a hurried checkpoint first sleeps out its pace. Waking it changed no figure, so that was left out.
The test later failed at 1.12 s. The leader was waiting for its own checkpoint, whose small pieces each made a trip through the loop and the disk's queue.
A hurried checkpoint now writes up to 1 MiB in each trip.

**Test.** `SlowCheckpointTest.aLeaderDoesNotWaitForACopyOverASlowLink`. Without the fix, its writes are refused.

**Expected to fail.** `SlowCheckpointTest.knownIssueAReplicaBehindALinkThatIsSlowerThanTheWritesStaysBehind` shows the follower that stays behind, although a fourth node is free.
