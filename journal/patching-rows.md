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
