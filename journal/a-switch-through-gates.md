# A switch through gates

## The problem

[A release's switch](releasing-a-map.md) ran a task for every old cell within one run, and so did the old map's deletion. All runs of a release were joint, and joint runs ignore the pace:
10 million edges had up to 40 runs a second, where 14 were usual.

## Silencing the old map

Only the last option was built.

| Option | Trouble |
|---|---|
| Tell each cell its last run ahead of time | A switch may decline, and the cells would then drop rows that count. |
| Doors drop the old map's rows | Not every space has doors, and expiries pass none. |
| A repair reads a shared row | It has five inputs already, and every task would pay. |
| Only forwarded traffic passes a gate | Old cells still apply late rows. That falsifies the leftovers, and lets repeated requests add edges outside the budget. |
| **A cell that has been handed over sends each write to its gate and back** | A write costs up to three small tasks more during the hand-over. |

There is a gate for each of the 4,096 places, so the round trip usually stays on one partition. The switch closes them all. Timers then retire, and later delete, 256 cells in a run, or a 2,048th of a larger map.

## Letting runs overlap

An edge of an upper cell may lie in a leaf of the next map, which is in an earlier tier. Nobody reads that map yet, so the gate holds such traffic. One joint run sends it on: at the switch,
and whenever 10,000 relays wait. Upper cells are handed over last, so that few do. The switch's own run must be joint, since its rows must show in its answers.

The loader orders the switch a few runs early, and the rules carry it out in the first run that the notice allows. From that run on, acknowledgements wait for the switch's run.

## Figures

Each row is one run, and each figure is the worst second's p99 in ms. These had 10 million edges, 8,000 updates and 3,000 lookups a second, and one node, on eight cores shared with other work.

| At the switch | The service's cache | Freshness | Acknowledgements | Lookups |
|---|---|--:|--:|--:|
| Before | too small for both maps | 1,098 | 676 | 199 |
| Gates | too small | 1,122 | 807 | 461 |
| Gates, and ascents made during the fetch | too small | 737 | 432 | 211 |
| Before | large enough | 696 | 565 | 9 |
| Gates and ascents | large enough | 492 | 295 | 10 |

We blamed the slow lookups on cold ascents. A profile showed misses instead: the fetch had stopped at three quarters of the cache. Warming the ascents has no gain of its own on record.

`tools/release-under-load.sh` ran the main job on 50 million edges and 32 quiet cores. Both runs ended before their switch.

| Step | Seconds | Those over a limit | Freshness | Acknowledgements | Lookups |
|---|--:|--:|--:|--:|--:|
| Build, before | 66 | 31 | 1,019 | 280 | 29 |
| Build, with gates | 57 | 19 | 1,065 | 297 | 69 |
| Hand-over, before | 56 | 8 | 737 | 212 | 37 |
| Hand-over, with gates | 170 | 0 | 598 | 76 | 18 |

Both failed on acknowledgements, with a p99 of 124 and 132 ms over the run. The nodes used 6.4 and 4.6 cores.

A second run with gates began its release sooner, and so took in the switch. It failed too, with 129 ms, but no request failed and all 24 checked answers were exact.
The earlier rules' switch was not measured at this size. The map was served after 293 s, where they took 186.

| Step | Seconds | Those over a limit | Freshness | Acknowledgements | Lookups |
|---|--:|--:|--:|--:|--:|
| The end of the build | 19 | 15 | 970 | 254 | 8 |
| Fetch | 32 | 0 | 462 | 63 | 8 |
| Hand-over | 166 | 0 | 602 | 79 | 8 |
| Notice | 6 | 0 | 553 | 37 | 6 |
| Switch | 4 | 1 | 630 | 387 | 5 |
| Settling and retiring, in part | 43 | 0 | 483 | 74 | 7 |

## Under kills

Release 0.4.0 loaded 190,000 edges on three nodes: on 16 and on 64 partitions with tiers, and on 8 without. Two services took keyed traffic, and a tenth of the requests were repeated later.
In three releases these rules were deployed during the earlier rules' hand-over. In 25 more a loader, a service or a node was to be killed near the switch; some of those kills came after the end.
After each of the 28, every edge had its last acknowledged weight.

## What a second reading found

- **An origin could be lost.** An order now stands for some runs. If the switch came later than the notice allowed, the loader copied the origins again before it repeated the order.
  Had the switch come just before that copy, it would have undone what users had defined since. The loader now copies only once a change of origins has voided all its orders.
  This was found by reading, and was not shown on real processes.
- **A cell could lie in a later tier than its gate.** Tiers that are added in place may end within a place, and the dealer judged a place by its first key. On 12 partitions it takes
  cell numbers in the millions, which come after some dozens of large releases, or after an accepted loss. The dealer of 0.4.0 has the same fault, but gates would have made each later hand-over fail.
  The dealer now avoids such places, and a map that has such a cell is released in joint runs.

We broke the gates on purpose in six ways: not closing them, not sending writes through them, dropping held incidents, not telling them of an abandoned map, emptying them in reverse, and letting a write in a joint run
overtake what they hold. The tests missed only the last, and now catch it.

Another 26 releases then ran on three nodes, in spaces that 0.4.0 had loaded and left in mid-release. They had 16 and 64 partitions in tiers, and 12 that moved to tiers behind regional services.
They took 2.1 million weights, 1,700 changes of incidents, expiring speeds and changing origins. In 23 of them a node, a service or the loader was killed, the loader was paused, a rival began, or a backup was made.
After each, all edges and origins were as acknowledged, and 300 to 400 routes agreed with Dijkstra's algorithm. The four backups were restored, released again, and answered exactly.
None of these runs lasted until an old map's deletion.

## What remains

- **The upload broke the limits.** It has been [paced](a-paced-upload.md) since.
- Writes that come just after the switch's run began wait for that run, and are written again. They miss 100 ms.
- The one joint run was not measured at two billion edges, where it should take freshness to about a second.
- The switch's run needs some room for its 4,096 gates, as it did for the old cells' chores. It was not tried in a full space.
- If the task that closes a gate were parked, and retried in a run that is not joint, what that gate holds would wait for the next release. We know no way to make that task fail.
- The paced deletion was not measured under load.
- A map that is given up is still deleted in one run. The release that moves a space to tiers still retires in one, since such a map's gates may lie in earlier tiers than its cells.
