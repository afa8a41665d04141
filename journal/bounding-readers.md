# Bounding what readers take

## The problem

Readers could end a node without writing anything. 300 HTTP clients read one page of a 10 MB table; eight queries each held the
sixth of the heap that one may; first pages of a changing table pinned a version each; one forgotten watch kept 48 MiB in each
of 96 partitions. Every bound was a count, or was for one partition. 64 reach sets, its stated limit, filled a small Meridian service.

## Replies

A reply's size is unknown until it has come, and nearly all are tiny.

| Option | Verdict |
|---|---|
| Reserve the largest page for every read | Not built. At 48 MB each, a small node would serve a few keyed reads at a time, and long polls would hold it all. |
| Charge as tuples arrive, and refuse | Not built alone. In a crowd all get part of the way, and most fail. |
| Charge as they arrive; a refused read waits in line for the largest page's room, and starts again | Chosen. Small reads never wait, and the line makes progress. |

On 900 MB nodes of a busy shared machine, 199 of 300 simultaneous readers were served and the rest got 429. With 300 slow readers
at work, a keyed read took 96 ms. Pages shrink with the room, or a full node could serve none.

A take cannot be refused after its tuples have come. Its reply is charged once built, and holds back later requests. Many large
takes that are already under way can therefore still overdraw the account.

## Pins and watches

A pin costs nothing when it is placed, so it cannot be refused then. It is charged as versions close, and ended when the node's
pins hold too much. Each partition decides alone, and could end a backup while another's abandoned pins held the room. Hence two
levels: pins never renewed go at half the room, and all others only at three quarters. Watches have the same two levels.

The cheap estimate of what a version holds counts a hot row at each rewrite. Before a pin is ended for it, the two trees are compared.

Rewriting a 9 MB table and reading its first page, over and over: 0.2.0 refused write 116 as full, and this saved all 120.
That run also showed a mistake. Pins held 136 MB, three quarters of the room and not half: a client tells each replica and then
reads from one, so a replica could hear a pin twice, and took it for renewed.

## Meridian

Large jobs ran on two threads, which looked like a bound. But one that misses the cache goes on in a virtual thread, so all 64
held their arrays at once. Each now reserves its memory first. Requests that wait for the cluster have a bound apart from
`stale=ok` lookups, and a crowded thread refuses lookups only when they, and not writes, are what fills its rounds.

## Queries that hoarded faster than the first look

`GreedyReadersTest` once lost its node on a loaded machine. Six nodes survived twelve rounds each of sixteen hoarding queries, but of 48 new nodes with heaps of 220 MB on a busy machine, 3 died in the
first round. On a small heap a task looks at all tasks whenever the heap has moved by a sixteenth. The first look loads the management classes, and only the task that looked waited for it, while the
others went on filling the heap. That is the reading of the code; it was not traced. Now every task that sees the heap move waits for the look, and the measure is the heap in use, not its free part, which
stays level while a heap grows. None of 96 new nodes died. The two changes were not tried apart.
