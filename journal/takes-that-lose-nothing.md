# Takes and leases that lose nothing

## Problem

A take is the one verb that destroys what it reads, and in 0.2.0 it went wrong with no fault at all wherever it met
another feature. Each case was reproduced in the simulator or on real processes, and is now a script in `TakesTest`,
`RepeatsTest`, `LeasesTest` or `TakesAcrossUpgradesTest`. The options below were weighed on paper, not measured.

| With | Went wrong |
|---|---|
| runs | It returned a row that an acknowledged write had replaced. It queued for the next run with no limit, so five callers that had hung up consumed five results. A lease that was completed in time ran out while the completion queued. |
| idempotency keys | Its early steps were swept before its last, so a repeat began again and took a second tuple. |
| upgrades | It committed and then decoded: with the old program, losing an added field, or with a stricter constructor, losing all 100 tuples. |

## Runs

| Option | Verdict |
|---|---|
| Serve takes after the run's writes have entered | Fixes the replaced row. But the take sees a state that no run ever finished in, and misses what rules make of those writes. |
| Hold a take at its partition for two more runs | Right, since stamps follow real time only within a partition, but an idle space pays for two empty runs. |
| **Have the client wait for a fresh version first, as a read does** | Chosen. One more run, and during a long one the caller waits where it consumes nothing. |

A completion could have kept queuing while its lease was extended. But it would then end as *unknown* whenever a run outlasts
the caller's timeout, 8 s over HTTP. So it is saved at once and waits in the inbox like a write, in order with the writes.
That opened a gap of its own: an upgrade in mid-run could make a rule read its outputs' bag with `all`, ahead of outputs that
set out only as the next run begins. `deploy` now refuses that while such outputs wait. In any space, a lease is judged as of
the arrival of the call about it, and is extended while a completion waits for a key or an upgrade.

## Callers that leave

No one signal covers them all, so there are four. A cancelled call is withdrawn under its own request id, which makes
"withdrawn" one more stored reply that every copy gets. A closed connection is noticed. A take queues for 5 s at most, and consumes nothing
while its client is [silent](#a-taker-that-falls-silent). Its client then queues it again at once; waiting for the run's end first would starve it
behind back-to-back long runs. And if the reply comes just too late, the client gives the tuples back.

The first design refused a stale take as busy. That is wrong: a refusal is not stored, so a delayed copy could still take.

## A taker that falls silent

A machine that loses its power closes nothing. Its queued take could still consume for 5 s, and over HTTP for its whole wait, up to ten minutes.

| Option | Verdict |
|---|---|
| Queue for 250 ms at most | Each waiting taker costs four commits a second, and loses its place at a reserved key each time. |
| Ask the client when its turn comes | A run, or a reserved key, waits for a round trip to each taker, and for a timeout if one is dead. |
| **Take only while the connection has been heard from in the last 500 ms** | Chosen. A client pings a leader every 200 ms while a take is open there. Doing so for every open call, as at first, added pings on each of a large cluster's links. A false alarm only queues the take again. |
| HTTP: send interim replies as probes | The JDK does not show whether they were acknowledged, and some clients refuse them. |
| **HTTP: TCP keepalive each second, two misses** | Chosen, on connections that have made a take. Linux counts it in whole seconds, so the window is 3 s. |

What is left is the two generals' problem. Some message from the cluster is the last that a taker needs before its caller has the tuple.
If the taker then falls silent, the cluster sees the same whether that message arrived or not. Keeping the tuple consumed loses it
in one case, and putting it back consumes it twice in the other. Further acknowledgements only make another message the last.
A plain take chooses never twice, and a lease never lost. A key gets both, since the taker's successor can ask again.

## Keys

Keeping the steps longer only moves the limit, since a take may wait for years. Sweeping a session's steps together does not
help either, because they lie on partitions whose clocks run apart. So a keyed take keeps only its *latest* step, in one row
that is replaced by compare-and-set and renewed by every proposal. It is kept five minutes longer than the reply that it
leads to. A waiting attempt proposes once a minute, to learn of a twin's success while that is still stored.

## Delayed copies

A request carried its age as of sending, so a copy delayed past the sweep would apply again.

| Option | Verdict |
|---|---|
| Close connections that were long silent | Misses queues inside a node, and a frozen machine. |
| Extrapolate the partition's clock at the client | No extra round trip, but that clock stops without a leader, so the guess can lie in the future. |
| **Each copy names a past reading of the leader's clock, and its term** | Chosen. The reading bounds the copy's time on its way. It costs one round trip and no commit, on first contact, after a failover, and every ten minutes. |

The term is needed because an idle partition does not log its clock, so a new leader may set it back by hours.

## Records

The leader now decodes a tuple before it takes it, and passes over one that the program refuses or that has data in fields which
the caller's record lacks. Only the client can run the constructor of the caller's own class. Leasing first and consuming
afterwards would cover that at the price of a second commit for every take; giving the tuple back costs only when it happens.

## Batches

One lease and one completion for each job gave 9,000 to 15,000 a second. `bench lease` empties a bag of 2,000,000 jobs, with a
result for each. Three nodes and the client shared 12 cores, on a machine at load 44, so these show sizes only.

| Batch | Workers | Jobs a second |
|--:|--:|--:|
| 1 (50,000 jobs) | 256 | 9,500 |
| 100 | 64 | 450,000 |
| 500 | 32 | 413,000, 615,000 and 705,000 |
| 500 (200,000 jobs) | 32 | 503,000 |

Each lease in a batch succeeds or lapses by itself: all-or-nothing would let one slow job undo 499 others. The count of
deliveries is stored only once a tuple has come back, so a job that is done at the first try costs no extra row.
