# Patching large rows by the amounts added to them

## The problem

A run of 10,000 updates on 50 million edges rewrites 65 MB of rows, of which 4.7 MB differ, in scattered words of four
bytes. Three replicas on one disk had about 130 MB/s of log each, checkpoints included, and every service's mirror
receives the same patches.

## Options

Each format was run over the rows of one real run, before and after.

| patch | KB for the run |
|---|--:|
| Changed byte ranges, ended by 16 equal bytes (the first version, removed in 96bb4da) | 7,911 |
| Each changed word's difference as a varint, with a bit for "as the last" | 2,530 |
| Runs of equal differences | 2,310 |
| **One byte for the gap and a slot among 31 recent differences** | **1,813** |
| Runs, and 127 recent differences | 1,665 |

When a road slows by some amount, thousands of times over it grow by exactly that amount: 86% of the changed words hit
the small cache. The fourth format is the simplest of the good ones; as built it has 30 slots and new amounts of two or
four bytes. It knows nothing of graphs, and suits counters and histograms as well. A row of unrelated bytes grows by a
quarter.

## A wrong guess

Arrays start at any offset, since their lengths are varints, and it seemed that the codec would have to align them:
with words counted from the start of the row, the same format took 2,294 KB. But after a stretch of equal bytes, the first
byte that differs is nearly always the low byte of a number. Counting words from there needs no help from the codec.

## Patching in place

Small patches made the log small, but each replica still copied the whole row to apply one: 400 MB a second, to change 5%
of the bytes. Old versions are kept for 1.5 s, so those copies outlived a young collection, and the heap filled with
them. A node's memory crept from 9.6 to 13.4 GB in ten minutes, for 2.7 GB of rows.

| Option | Verdict |
|---|---|
| Store a large row in pieces, and copy only those that change | Not built. The changed words are scattered, so most pieces would change. |
| Keep fewer old versions | Built earlier, as a cap of 256 MB. It made no clear difference. |
| **All versions of a row share one array.** The newest is the array, and an older one is the patches to undo. | Kept (a247e98). A patch adds amounts, so undoing it is subtracting them and needs no second format. |

A chain of patches ends when it is [four times](the-cost-of-an-update.md#the-collector) as large as its row, or when a fork parts from another, and the next version gets a new
array. That bounds what a pinned snapshot holds and what it costs to read. The price is a lock for each large row, and that
reading an old version is a copy and some undoing, where it was free. A mirror's fetch usually wants exactly the logged patch,
and gets it with no comparison.

10 million edges (540 MB of rows), 40,000 updates and 2,000 lookups a second for 30 s. One run each on a busy machine, so
delays say nothing and are left out:

| | Nodes' cores | A node's heap after a pause, GB | Resident, GB |
|---|--:|--:|--:|
| 0b9afb0, copying | 5.1 | 2.4 to 3.5 | 5.4 to 5.8 |
| a247e98, in place | 4.5 | 1.0 to 2.3 | 2.7 to 4.7 |
| and decoding the newest version where it lies | 4.5 | 2.0 to 2.1 | 3.9 to 4.9 |
| and growing the heap in small steps, with early tenuring ([flat-memory-and-disk.md](flat-memory-and-disk.md)) | 4.5 | 1.0 to 1.3 | 2.5 to 2.6 |

The spread in the middle rows is G1's sizing during the load, not live data. At 50 million edges a node now promotes about
15 MB a second. Its first version cloned the array for every read by a task, which was 21% of all that a node allocated. Only the
partition's own thread ever patches, so that thread may borrow the array; any other gets a copy.

The wrong guess was that the young pauses would nearly vanish. At 50 million edges their median went from about 35 ms to 24. What
survives now is many small things, pages and links, and most of a pause goes on following them from old objects.
[A journal of patches](a-journal-of-patches.md) has since replaced the chains.
