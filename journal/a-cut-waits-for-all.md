# A cut waits for every partition

This ends [a scan of a state that never was](bugs/scan-shows-state-that-never-was.md), [a backup without a moved item](bugs/backup-lacks-moved-item.md)
and [a snapshot that merges in another order](bugs/snapshot-merges-in-other-order.md).

## The problem

[A snapshot](snapshots-without-stopping.md) is each partition's state on leaving a version, plus the chunks that were on their way. Phases ride on
every message between partitions, so no task's effect is in it without its cause. But order also passes through clients, and between them by any means at all.
A partition that had left version 70 acknowledged a write in 71, and the client's next write landed at one that was still in 70. Admitting a run had the same gap.

And a snapshot folded a late tuple into a merged bag at the cut, while the live store folded it in after whatever had come since.

## The design

Call a partition's step its *cut*. Having made it, a leader goes on working, but **keeps its answers** until the coordinator says that the cut has
*passed* all partitions (`partition.Cutting`). So whatever is after the cut is heard of only when nothing can get in front of it. That needs nothing from clients, and
holds between any number of them. Answers that tell nothing of tuples, such as refusals, leave at once.

In a free-running space whose program has a merge, a leader also **stands still** until the late chunks have been accepted everywhere. It takes in those, and runs no
task and no call. Its live store then passes through exactly the snapshot's state.

A silent partition must not stop the others. After a second, a leader at which something waits logs that the version is **torn**, and goes on. Reports
carry the newest torn version. The coordinator announces a version only once all have reported closing it, and never a torn one (`progress.Announcer`); it makes
another, so readers see only a longer wait. Mirrors get each version's patches as before, and are told from which version on they may show them. No clock decides
what is shown: the second only says when to stop waiting.

Three things keep this from causing harm elsewhere:

- A space that is always slow to cut would tear every version. So a leader waits twice as long as its last cut took, growing at most fourfold each time, up to 16 s.
- A partition that stands still accepts late chunks whatever its backlog, so constant scans would keep a channel from ever holding back its sender. The next
  version therefore waits until that backlog would have let them in. In the simulator a flooded partition took in 118 large tuples in 5 s without scans, 214 under
  constant scans, and 480 without this rule.
- A torn *run* is not shown, but its tasks do run, and the partition that was missing may still give that run to writes. So in runs
  [acknowledgements wait without a limit](bugs/task-misses-earlier-write.md). At first only a new leader waited, for a second, to hear which run was open.

## What is left

A write to a later tier could still get an earlier run than one to tier 0, and a caller that gave up could cross the cut. [The order of writes](the-order-of-writes.md) ends both.

## What was tried or weighed

| Idea | Why not |
|---|---|
| Clients carry the newest phase that they have seen | It mends one client. Two clients, or two HTTP nodes, still cross the cut. |
| Keep answers without a limit | One partition without its majority would stop all writes. In runs it has to be so. |
| The coordinator times the cut, and distrusts a slow one | It needs no report, but then clocks decide what is shown, and a slow space loses versions that nothing tore. |
| The torn partition's replicas refuse to serve the version | A reader of other partitions would still see the tasks' effects, and mirrors would need another path. |
| A run ends only once each partition has said that it did not tear it | This was built first. Such a word needs a quorum's confirmation, since a successor may have torn the cut, so every tier of every run gained two round trips. With one slow node, a simulated space of three tiers made 9 runs where it had made 19. The report that follows a run's end is committed anyway and says the same, and later tiers need not wait for it. |
| Put only the arrivals at merged bags aside until the version closes | A task or a take could still consume the tuple before its late part, and the arrivals would lose their order with the other tuples at their key. |

## What it costs

- A write that arrives during a cut waits for the slowest partition to commit it, and for two trips through the tree.
- When a partition of a free-running space falls silent, writes elsewhere wait once for about a second; for longer only just after another slow cut.
- A run is announced one commit and two hops later: after all partitions have logged its end, not only partition 0.
- With a merge, a free-running space runs no tasks for about half of the time while scans follow each other without a pause.
- One more probe to each partition for a run with several stages, and one more report from a busy one. One row in a partition's data, within format 4.

In the simulator, with five nodes, eight partitions, three writers and one client that counts without a pause (its commits are slow, so read the ratios):

| Median and p99, ms | A write before | after | A count before | after |
|---|--:|--:|--:|--:|
| Free-running | 20, 42 | 24, 64 | 99, 115 | 99, 122 |
| The same with a merge | 20, 42 | 26, 75 | 99, 115 | 99, 118 |
| In runs | 20, 40 | 28, 77 | 114, 136 | 115, 133 |
| In two tiers | 20, 42 | 27, 74 | 133, 181 | 144, 198 |

**Meridian** pays on its main path. An update that reaches a partition of tier 0 just after it has admitted a run is acknowledged only when the tier's slowest partition has committed
that too. On busy nodes that is a turn for each partition's first batch, and not the whole stage, since a partition now reports its cut at once. Freshness grows by the one commit and two hops.
Lookups do not change, and tiers overlap as before. When a node dies, acknowledgements at *all* partitions of the tier wait for the failover, and not only at those that it led.

With three local nodes of two cores, 200,000 edges, 16 partitions and 500 updates a second for 20 s, on a machine that was busy with other work. Two runs of each, in turn; the later
build also has other fixes. It was not measured at full load, where the slowest partition is slower.

| Median and p99, ms | 0.3.0 | With this |
|---|--:|--:|
| Acknowledgements | 6.7, 17 and 7.5, 23 | 8.4, 30 and 9.2, 53 |
| Freshness | 17, 36 and 19, 44 | 22, 58 and 24, 88 |

## Tests

`CutsTest` makes one partition deaf for a while, in each kind of space. Without the fix 19 of its first 21 cases failed. `sim/run --focus snapshots` has clients that move items, race
tasks for a merged tuple, and read one after a row, through the usual storms. Without the fix 22 of 100 seeds failed: 14 showed a state that never was, 8 a winner that changed, and 5 a read that
went back. With it 300 of 300 passed.

An outside check had once seen a later page refused as "of an earlier program". It did not show in 188 paged scans of a merged bag, with late chunks, across 149 deploys in the simulator: the first
page pins the version, which folds its late chunks in at every replica.

The new timing also showed a fault in [noticing a node that limps](a-node-that-limps.md). With all disks equally slow, a node told its partners the age of a sync that had only just
begun, so that theirs seemed slow beside it. It now tells them no less than its last whole sync took.

Two tests had to change. `InRunsTest` demanded that a run be announced with no report after its end, which this design gives up. And one themed storm had reached its rare path by luck
within its twelve seeds; storms now go on to further seeds until they have, and every seed must pass.
