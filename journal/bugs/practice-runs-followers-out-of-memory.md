# Followers that practised ran out of memory together

**Found by** an outside tester of 0.7.0, a model.

**How it showed.** One partition held 262 MB of histograms on heaps of 512 MB, and tasks changed them in place. Both followers exited within a minute, so the cluster lost its majority.

**Cause.** A take forks an older state, and at its first patch copies every row that has been patched since. It was charged to an account of its own, of 1 TiB, which held back no task either.

**The fix.** A take first reserves twice the partition's size and four queues in the node's account, and its tasks may grow only by those four queues. A sample that would not fit is skipped, and leaves the follower free to ask for a lead.
A limit in the store cannot do this: a take's patches make the live state copy too, and that cannot refuse. A journal of its own for each take would spare the live state, but the take's copies would still need the reservation, and every read of a patched row one more test.

The tester also read that followers practised on tasks that had looped or overflowed at their leader. A leader now gives no time for such a sample, so nobody runs it. A replay skips a sample that took longer than a sample lasts.

**That was not all.** With only this, the script ended the *leader* once, on a crowded machine. Its log was lost, and reading showed two more places where a few bytes of patches copy a whole partition beside the version that holds it:

- A deposed leader copied every row that its lost entries had patched. It now patches them back, by further records of the journal, so every fork still reads what it had. It still copies if that journal has just closed.
- A follower's first patch of a row after a start copies it, and old states gave way only after the whole entry. They now do so after each MiB. A checkpoint that is being written still holds the follower back only between entries.

**Tests.** `PracticeTest`, with partitions of 0 to 50% of the heap, and `CopiedRowsTest`.

**Cost.** A partition is not practised if it takes more than half of the room that its node has left for old states. Alone on a node, that is about 22% of the heap.
