# Reading the fixes against each other

## The problem

Some 15,000 lines that fixed the faults of 0.2.0 were written quickly, each part with little knowledge of the others.
The simulator passed, but it judges only what it is told to ask. So a model that had written none of it took the
features two at a time, and asked what each assumes that the other can break.

## What was found

| Features | Fault | Test |
|---|---|---|
| Rollback, a rule that passes a bag's tuple on | The tuple lost the fields that the older program lacked. | `UnknownFieldsTest` |
| A cancelled take, a merge | The tuple that went back was merged as the newer, over a later write. | `TakesTest` |
| A bag that a program leaves out, a merge that it loses | When the bag came back, new tuples overwrote the stored ones. | `RegroupingTest` |
| A bag that gains a merge, failover | A leader that still had the older program could regroup the bag back. | |
| `inOrder`, takes | A client's take or lease, and a rule's `take` input, overtook a parked tuple. | `InOrderTest` |
| Upgrade, a node with an old map | A client, or a node's HTTP service, refused the new fields as invalid for good. | `UnknownFieldsTest`, `OpenSpacesTest` |
| Idempotency keys, added fields | A repeat with a narrower record got part of the tuple that the first call took. | `TakesAcrossUpgradesTest` |
| Order at a key, a lost partition | Writes that waited behind a stalled task filled the queue, until their healthy partition refused every call. They now have half a queue of their own. | `LostMajorityTest` |
| Tiers, stages | A later tier opened its first stages together, so a count saw 8 of 40 outputs of the stage below. | `StagesInTiersTest` |
| A resumed load, a loader that is only slow | Both went on, so one could write loaded cells or trial weights into the map that the other had begun to serve. | `RivalLoadersTest` |
| Pins, a full heap | The pins' account kept the newest version to weigh others against, uncharged. So after a count, takes freed nothing until the next version closed, and a full node stayed full. A heap histogram showed it. | `FullHeapTest` |
| A drop, a service that is cut off | It answered `min_run=N` from the dropped graph, since the next one's runs began at 0 again. | `DroppedSpaceTest` |
| A cancelled take, a deploy | Its tuple was lost if the new program refused it or left its type out. A take's reply now names each tuple's place, so none of the program's code is needed to put it back. | `TakesAcrossUpgradesTest` |
| Parked tasks, a type that is left out | They were counted, but could be neither listed nor discarded. | `TakesAcrossUpgradesTest` |
| Regional services, added edges | An added edge raises its ends into the top, while their ids stay in their regions. A path through one fetched that row, and hung without a majority. The random test passed, since it judged answers and not reads. | `RandomRegionsTest` |
| Partial cuts, large clusters and drains | Three stalls; see [detours](round-a-cut-link.md#large-clusters). | `PartialCutTest`, `--focus cuts` |

Reading the changes to tests found four that had become weaker or wrong:

- The check for tuples that were taken but reached no client excused every tuple at a row that had ever been removed by key. It now excuses one for each removal.
- The simulator's full heap had become a crowded one, which mostly left room. Both now exist.
- The test of a disk from a one-node cluster cut the power before the drop had reached the other nodes. Slow elections had hidden that; it now waits for the drop to end.
- The audit of backups excused any leased tuple's absence. It now excuses only those whose completion was asked for.

## A rolled-back rule that consumes a tuple

A rule that ends a tuple's life loses nothing by ignoring a field: the tuple was to go anyway. One that emits a tuple of
the same type passes it on, and a field that vanishes on the way is lost.

| Option | Why not, or what it gave |
|---|---|
| Drop the fields, and say so | A rollback is meant to be safe. |
| Park every task whose tuple has unknown data | It stops the work that the rollback was meant to keep going. |
| Carry the fields over when one tuple goes in and one comes out; park the task when it splits or joins such tuples | Chosen. The runtime guesses only where there is one answer. |

## Two loaders of one graph

The latest first loader names itself in the load's label, and closes the label before any weight changes. The others must then
stop, even one that was suspended between a look at the label and its next write.

| Option | Why not, or what it gave |
|---|---|
| Look every 2 s, and let the successor wait 4 s | Built first. A suspended loader could still send one batch too late. |
| Pass every cell through a rule that checks the label | It logs the index twice. |
| Let a write name the last revision at which it may apply, and make an empty revision after each change of the label | Chosen. Every partition already logs the revision, so a write costs one more byte, and a load three revisions that reload no program. |

The same fence guards the drop of an unfinished load, with which a suspended loader could have deleted its successor's finished graph.

## Versions after a drop

| Option | Why not, or what it gave |
|---|---|
| Put the space's id into `min_run` | A run is a plain number in the interface. |
| Go on from the dropped space's last version | A forced drop cannot learn it. |
| Derive the first version from the space's id | It needs no memory, but any space after a cluster's first would have huge runs. |
| Remember dropped names in the map, and start a successor 10^12 higher | Chosen. A name's first space starts at 0. |

## What held

On three real nodes, a Meridian space that 0.2.0 had loaded was upgraded, and three maps were released under keyed traffic
with closures through two services. One node was killed during a release. A backup from the middle of a release was restored
to five partitions, and released again. None of 960 routes was wrong, no traffic was lost, and none of 210 repeats got another answer.

## Wrong guesses

- That the high row numbers of a merged bag would break loans between partitions. Such a bag can only be gathered at home.
- That restoring a partition's state could empty a live one. It runs only from a local checkpoint, before anything is served.
- That a follower with a full heap no longer pushed back. Its test failed because of the crowded heap above.

The later readings, mostly of newer code, found five of these faults. [Further ones](reading-0.3.md) followed.
