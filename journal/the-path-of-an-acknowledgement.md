# The path of an acknowledgement

## The problem

A commit takes under a millisecond. Yet the main job's median acknowledgement took 24 ms at 40,000 updates a second, where 0.2.0 took 15 to 17.
At 130,000 it took 100 ms, with a p99 of 200 against a limit of 100.

## The trace

A build with a clock at each hand-over ran the main job at 130,000 on the machine of 32 cores, with steps 1 and 2 below in it. Each request has 200 rows and an
idempotency key. So it is one call that remembers the key, and then one write to each of about eleven partitions.

| Milliseconds | p50 | p90 | p99 |
|---|--:|--:|--:|
| reading the rows, and finding their cells | 0.4 | 0.8 | 8.6 |
| to the client's loop | 0.5 | 5.7 | 19 |
| remembering the key | 11 | 29 | 63 |
| the slowest of the writes | 25 | 52 | 88 |
| **from the handler to the receipt** | **42** | **77** | **117** |
| **as the driver saw it** | **107** | | **211** |
| one call: waiting for others in the client | 1.4 | 5.1 | 12 |
| in the leader's mailbox, behind a batch | 0.3 | 4.3 | 13 |
| in the leader's rest | 2.4 | 11 | 23 |
| from being served to the commit | 4.2 | 13 | 40 |

**Over half of the delay was not on this path at all.** Requests queued for the service's HTTP threads, behind lookups that were seconds late.
We had guessed at large entries and their replication, but the median entry has 16 KB and the p99 200.

## What was changed

**1. A rest and a half.** [A busy leader rests](writes-that-share-an-entry.md) for up to 16 ms between batches of calls, and all rests
end together. The key's call waited for half a rest, and the writes that followed it always just missed the end, and waited for a whole one.
That adds up to the 24 ms. The key's call now waits for a quarter of a rest at most. The median at 40,000 became 19, in one run that also had shorter runs of rules.

| Option | Verdict |
|---|---|
| Send the key's call beside the writes | Not built. A request under a reused key would be applied and then refused. |
| No rest for that call | Not built. A finer grid gains nearly as much, and a node's leaders still share their syncs. |
| Shorter rests | Not built. Small machines need them. |
| **A grid four times as fine for that call** | Kept. It costs a request one more entry at most. |

**2. Less collecting.** A request needs all three nodes, so it meets every pause of each. [The cost of an update](the-cost-of-an-update.md#the-collector) has that work.

**3. An answer ends its entry.** The batches of a long stage share an entry for up to 48 ms, which saves small machines many syncs. That would have held
the replies in it too. Now a batch that has served a call runs no task if its entry has had some, and the entry leaves. That also removes the 4 ms of tasks
that used to lie between serving a call and proposing it. Partitions that no client writes to share their entries as before.
In a second trace at 130,000, serving to commit took 2.5, 8.7 and 20 ms on the two nodes that were [well](the-cost-of-an-update.md#a-node-that-was-slow-by-chance), against 4.2, 13 and 40.

**4. The client waited as if for many nodes.** It held calls for up to 10 ms so that they would share packets, and the longer they took, the more were open and the
longer it held them. The limit is now two thirds of a millisecond for each node, so 2 ms for three and as before from 15. This was not measured by itself.

[performance.md](figures-before-0.5.0.md#the-main-job) has the result.
