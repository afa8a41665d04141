# Reading the fixes against each other

## The problem

Some 15,000 lines that fixed the faults of 0.2.0 were written in a hurry, each part by someone who knew only that part.
The simulator passed, but it judges only what somebody thought to ask. So a reader who had written none of it took the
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
| Partial cuts, large clusters and drains | Three stalls; see [detours](round-a-cut-link.md#large-clusters). | `PartialCutTest`, `--focus cuts` |

Reading the changes to tests found three that had become weaker, though every one still passed:

- The check for tuples that were taken but reached no client excused every tuple at a row that had ever been removed by key. It now excuses one for each removal.
- The simulator's full heap had become a crowded one, which mostly left room. Both now exist.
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

The latest first loader names itself in the load's label, and closes the label before any weight changes. The others look at it
before each region, and at least every 2 s while they write. This is not a fence: a loader that is suspended between a look and its next
write can still send one batch too late. A true fence would pass every cell through a rule, and so log the index twice. It was not built.

## What held

On three real nodes, a Meridian space that 0.2.0 had loaded was upgraded, and three maps were released under keyed traffic
with closures through two services. One node was killed during a release. A backup from the middle of a release was restored
to five partitions, and released again. None of 960 routes was wrong, no traffic was lost, and none of 210 repeats got another answer.

## Wrong guesses

- That the high row numbers of a merged bag would break loans between partitions. Such a bag can only be gathered at home.
- That restoring a partition's state could empty a live one. It runs only from a local checkpoint, before anything is served.
- That a follower with a full heap no longer pushed back. Its test failed because of the crowded heap above.

The later readings, mostly of newer code, found five of these faults, so no whole reading has yet come up empty.
