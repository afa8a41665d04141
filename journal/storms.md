# Storms: a hub's shutdown, and surges

## The problem

At 40,000 updates a second with two services, on a graph with shuffled ids and far-reaching hubs, one run on 32 cores at c96b7f6b failed and was not traced.
When tens of thousands of a hub's edges closed and reopened, freshness was 1,425 ms and lookups took 57. Surges of 80,000 rows kept those two limits, but the acknowledgements' p99 was 299 ms.

## The shutdown

On 10 million edges and eight busy cores, freshness reached 9.6 s. We had guessed that the repairs were the cost, since every row lies in another leaf. But the nodes' workers did less than before the storm, and their collector ten times as much.
A cell's closures were a list in its `Weights`, so each closure changed the row's length. Such a row cannot be a patch. It was copied on three nodes, logged and pushed whole, for every leaf in each run.
A weight that equals the loaded one did the same through its mark, the first time.

| Option | Verdict |
|---|---|
| A patch that can change a row's length | Not built. It needs a new form in the log and in pushes, and each replica would still make a new array. |
| The weight beneath a closure as a negative number in `edges` | Not built. Every kernel and search takes exactly -1 for closed. |
| A table of their own | Not built. The rule has all five inputs that one may have, and services need the closures. |
| **A table with spare room, after the marks in `stated`** | Chosen. It starts with room for eight and doubles. With the marks, which are now there from the load, that is about 240 bytes a leaf. |

The same local run then had 1.1 s, and twelve checked answers were exact. A cell of an earlier release gains its table at its first closure, so a space's first storm after the upgrade still costs what it did.

## Surges

The driver drew a surge's rows only once it was due, on one thread, and opened 300 connections two at a time. A local profile showed the service's threads mostly idle through the 350 ms that this took.
The driver now gathers the rows during the two seconds, as a feed would, and has its connections open. That alone took the old servers from 299 ms to the first row below.
Later it also stopped splitting a surge's 400 requests at its limit of 300 open ones.

A keyed request costs a service 0.8 ms on an HTTP thread and 0.6 on its client's one thread, on busy cores. No line stands out: at 100 requests a second, much of that code is not yet optimized after a minute.
Receipts, at 7% of the client's thread, are now written on the HTTP thread. Compiling the client's code twenty times sooner took a fifth off that thread, for a flag that would have to name packages; it was not kept.
Rehearsing real keyed writes at a service's start was not built, since a service would then write without being asked.

## On 32 cores

`tools/storms.sh storms`, with 50 million edges and 20 added far edges. One run each, without checking answers. Cells have the worst second's p99 in ms, for each of three surges and for the shutdown.

| Servers | The cores' wait for their host, s | Surges: freshness | Acknowledgement | Lookups | Shutdown: freshness | Acknowledgement | Lookups |
|---|--:|---|---|---|--:|--:|--:|
| Before | 4 | 806, 794, 786 | **116**, 96, 74 | 10, 10, 6 | **1,564** | **268** | 9 |
| Closures in place | 37 | 946, 938, 753 | 92, **144**, **136** | **139**, 8, **38** | 733 | 58 | 11 |
| And packed rows, with a surge in one wave | 628 | 843, **1,146**, 987 | 79, **187**, 93 | 11, **557**, **261** | 897 | 92 | **3,227** |

In the last two runs the lookups' slow seconds were mostly the driver's own delay, whose p99 was 69 and 3,326 ms; it fell behind while the host took its cores.

**The shutdown keeps its limits. Surges do not reliably keep that of acknowledgements:** five of nine did, and no run after the change had a quiet host.
A surge's requests pass three single threads, which are the driver's, the client's and the door's, and each makes two round trips. Letting one call carry many keys would shorten the last two, and was not built.
