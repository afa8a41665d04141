# A journal of patches

**Problem.** A patched row was [a chain of versions](patching-rows.md). Each patch copied a page and the branches above it, and made an old version point to two young objects.
At 100,000 updates a second the collector took 15% of the nodes' time, mostly to follow those pointers, and its pauses were much of the acknowledgements' tail.

**Design.** A patch changes its row where it lies, and is appended to blocks of bytes that all forks of a store share. A state is its trees and a position.
It reads a row by undoing the later patches on a copy. Entries and pushes find the patched rows by reading the journal between two positions. No byte on disk or on the wire changed.

| Question | Choice | What the other would do |
|---|---|---|
| How does an old state find a row's later patches? | The row has the position of its newest record, and each record that of the one before. | A first trial built a hash index of later records for each state that was read. |
| How does a record name its row? | By its key. | A reference must be traced, and keeps the array alive for states that never had it. |
| What does a reader lock? | The row, while it copies the array. | One lock for the journal lets a checkpoint hold up the leader. |
| A fork finds another's patches ahead of it, as after a leader is deposed or during a warm-up | It copies just those rows, and goes on at the end. | With a journal of its own it would have to copy every patched row, since the other fork may go on changing them. |
| What bounds an old state? | A journal closes at four times its rows' bytes. The next patch of each row then copies it into a new journal. | Unbounded, one hot row of 4 KB would end every long pin, and a forgotten reference to a store would fill the heap. |
| A row is patched several times in one entry | The two states of it are compared, as before. | Logging each patch makes a hot row's entry grow with its tasks. |
| In which order does an entry list them? | By key, as before. | In the journal's order they were 6% longer in the first trial. |

One row also gets a new array once its own records reach 16 times its size, which bounds what a reader must undo.

**Counting.** A record is kept by every older state of its journal, so it is [dropped](counting-old-states.md) as it is written, with the journal's birth. A fork that passes over another's records drops those too.
That made the count exact after a warm-up, which the simulator had had to excuse. The unused end of the last block, at most 64 KB, and the blocks' own objects are not counted.

**One pass.** A follower used to check a patch and then apply it. It now applies it at once. If the patch turns out malformed, undoing it stops at the same step, and leaves the row as it was.

**What the model found.** `JournalTest` lets two forks patch, put and remove the same rows in turns, and compares every state and every difference with plain maps. Its second seed failed.
A row that was put whole got its old array back while the entry was being written, and so was then found in the journal too, and patched twice.

## Measured

Three nodes, 10 million edges and 100,000 updates a second, on eight busy cores, without paced runs. One run each; samples of 4 ms in 12 s, by async-profiler.

| | Chains | Journal |
|---|--:|--:|
| Pauses, refinement and marking | 1,310 + 778 + 293 | 551 + 96 + 100 |
| Followers applying entries | 1,719 | 1,212 |
| of which checking patches first | 254 | 0 |
| All | 15,512 | 13,991 |
| Nodes' cores over 30 s | 5.3 | 4.8 |
| Acknowledgements' p50 and p99, ms | 42, 115 | 37, 152 |

The p99 was worse in that run, on cores that other work shared.

On 32 cores, with 50 million edges, 18 partitions, doors, paced runs and 20,000 lookups a second. Each run had 25 s at 200,000 updates a second and 25 s at 250,000, and all 144 checked answers were exact.
The host took cores away during four of the six runs, so compare the shares of the profile before the delays. Samples are of 10 ms, in 15 s at 200,000.

| Run | Cores' wait for the host, s | Nodes' cores | Acks' p99, ms | Freshness p99 | Samples: collector, followers, the rule | Nodes' median pauses, ms |
|---|--:|---|---|---|---|---|
| Chains | 133 | 11.5, 11.9 | 93, 108 | 741, 856 | 3,356, 1,744, 5,070 | 26 to 30 |
| Journal | 2 | 8.0, 9.1 | 46, 58 | 582, 684 | 799, 956, 4,245 | 17 to 18 |
| With [longer entries](after-the-journal.md) | 3 | 7.1, 7.7 | 43, 45 | 533, 586 | 701, 902, 4,093 | 15 to 17 |
| The same again | 154 | 9.2, 8.9 | 66, 107 | 692, 778 | 893, 1,085, 4,941 | 18 to 19 |
| And a log twice as long; not kept | 116 | 7.9, 7.9 | 270, 43 | 1,802, 602 | 1,061, 1,292, 5,102 | 17 |
| Or survivors never copied; not kept | 98 | 7.8, 8.5 | 58, 56 | 651, 668 | 761, 945, 4,371 | 11 to 16 |
