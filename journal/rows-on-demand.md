# Rows on demand

## Problem

A mirror copied every changed row for every version, since readers of older views share the old one. At 750,000 updates a second a service allocated 2 GB a second, outgrew the heap that it had touched, and stalled.
At 150,000, two thirds of all that it allocated came from that copying. A row is kilobytes, its patch is a few hundred bytes, and with few lookups most copies were never read.

## Options

| | Verdict |
|---|---|
| Touch more heap at the start | Reached 1,000,000 a second in a trial, for 5 GB more, and saves no work. |
| Patch an old version's arrays again, once its view is released | Not built. A reader that is held up past the release would read a mixture, and nothing would show it. |
| **Keep the patches of a row that nobody has read since its last change, and apply them when somebody does** | Chosen. |

Rows that are read stay ahead of need, as before, and so do those over 1 MB, which would hold up an HTTP thread. Patches wait until there are 32, or they take a quarter of the row's size, and only while the cache has room.
A mirror that is behind leaves even the rows that are read, since their version is about to pass. A row whose record refuses it is a miss, and its fetch gives the error as before.

Several patches now go onto one copy. Before, a mirror that skipped versions encoded the whole row to join two, and then decoded it and encoded it again.

## Measured

Two services shared 150,000 updates and 2,000 lookups a second on 50 million edges, on eight cores of a busy machine. Each has the whole map. Cores are from two windows of 12 s, and each row beside its own control.

| | Allocated, MB/s | The client's threads, in cores | Young collections | HTTP threads |
|---|--:|--:|--:|--:|
| Before | 526 | 0.38, 0.42 | 0.34, 0.37 | 0.36, 0.38 |
| Patches wait, each in a list | 320 | 0.31, 0.33 | 0.41, 0.27 | 0.41, 0.41 |
| Before | 535 | 0.36, 0.36 | 0.28, 0.27 | 0.31, 0.32 |
| **They wait in one array, and the names of changed keys are arrays of numbers** | 360 | 0.25, 0.25 | 0.16, 0.19 | 0.35, 0.34 |

**The wrong guess** was that the collector's work would fall with the bytes. It goes by the objects that survive, and a list of patches had as many as the row that it spared. The keys that 32 versions had changed were objects too.
Arrays of times fell from 310 MB a second to 115. Most of the rest is the intake of traffic. Readers pay a tenth more here, where nearly every lookup is the first to read its cells.

Leaving every small row to its reader, read or not, showed no gain at 195,000 updates a second with lookups.

## From hearing of a run to showing it

On 320 nodes a service showed a run 59 ms after its end, at the median. Its own step was 16 to 19 ms of that, with the wait for the last push, and the rest was the announcement.
A step also did a dozen stream operations for each table in each partition, though few of those thousands of pairs had a change. It now passes over the others, and keeps replaced rows in a table that is made at its full size.

With 256 partitions on one node, 12 million edges and 40,000 updates a second, two services took the same 120 runs. With all of this entry's changes a step's median fell from 13.6 to 10.0 ms, and its p99 from 26 to 21.
What is left is one thread's waits for memory, a few for each changed key. More threads would need more wakings, which is what a robbed machine is slow at, so that was not tried.
