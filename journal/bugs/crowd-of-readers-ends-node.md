# A crowd of readers ended a node that was inside its quota

**Found** by its developer, a model, while trying to show [a stale verdict of `full`](full-after-readers.md) on a real node.

**It showed** as `OutOfMemoryError` on a heap of 147 MB with 45 to 62 MB of tuples. Either 60 HTTP clients read first pages of a table in 48 partitions, or 80 read
one key of 5 MB. With tuples of 500 KB and pages of one tuple the node lived, but answered 503 and `expired`. `GreedyReadersTest` had such crowds, but only 4 MB of tuples.

**Causes.** Heap dumps showed six things that nothing charged or bounded.

| Held | Fix |
|---|---|
| Answers that readers' threads built faster than the loop sent them. | `Readers` starts no read while a 32nd of the heap is on its way to the loop. |
| 38 MB of pages of scans that had ended, kept by their parts that were still on their way. | A scan cancels those as it ends, and they are not sent again. |
| Answers in clients' connections, which had a bound for each connection only. | They have one together too, and are charged. A client with nothing unread is always answered. |
| 77 MB of a leader's answers to peeks, built in one batch, of which the client used none. | A first page's peek ends at the 256 KiB that the client can use. Every large answer that a leader has read reserves room until it is sent, or its caller is told to ask again. |
| 30 MB of sent pages, kept for 8 s by the timers of requests that had waited their turn. | The timer is cancelled. |
| 20 MB of buffers: each leader kept up to 1 MiB for its log, and as much for its tasks. | The log's is made anew for each entry, and the tasks' is kept up to 8 KiB. |

A page of one tuple also read ahead in 48 partitions, and each sent a tuple whatever its size. Such a part now brings nothing if its first match is over its share.

**On the way.** The first fix alone changed nothing that could be seen. Guessing from histograms was useless, since everything is a byte array; summing arrays by their
path from a root named each cause at once.

**Cost.** An HTTP scan of tuples that are larger than a 64th of a page asks its partitions one after another. Clients that stop reading can make others wait for one large answer at a time.
Many clients that never read can still hold one answer each.

**Tests.** `GreedyReadersTest`: the three crowds of `crowdsRead`, and `largeTuplesThatHaveLeftManyPartitionsHoldNoMemory`.
