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
