# Following only some partitions

## The problem

Every partition pushed every run to every service. At two billion edges that was 15,000 pushes a run, and each service's view waited for the slowest of 256,
though it held rows of a few. Shorter runs, which [the tiers](gaining-tiers.md) are meant to give, multiply that.

## The invariant

A cached row is shown at a later version only if its partition's changes are known all the way there.

| How to keep it | Verdict |
|---|---|
| A first fetch subscribes, and its rows wait until the leader has agreed | No. A miss must work at any replica, with the leader dead. |
| Each partition has a version from which it is followed, and each row is compared with that | No. It is a second proof beside the paths, and every race between a fetch and a step would have to be argued. |
| **A step gives a partition that it did not follow a stride in which any key may have changed** | Chosen. Such strides already stood for gaps that no replica could bridge. When to subscribe is then only a matter of speed: a fetch that races with a step is fetched once more. |

A fetch wakes the subscription, from the version that is shown. It rests after five steps without a row, since to end a call and open another costs about four pushes.
Nothing changes on the wire, so it works with 0.6.0's nodes.

## Why a mirror must ask for it

Reading the code showed two things that a mirror gets from the pushes of partitions of which it holds nothing.

- **The count of parked tasks** of a version whose announcement it missed is the sum of the pushes' counts. Without all of them it goes on to the next version that it has heard of.
- **The names of changed keys** let a replica that lacks the last versions serve a miss, in an outage.

An ordinary mirror keeps both. A regional service already copes with a run that another has skipped, and borrows other regions' rows in an outage, so it calls `followOnlyHeldPartitions`.

## What services held of others' partitions

| Rows | Then | Now |
|---|---|---|
| Shapes and places of the whole top | They would have kept every upper partition followed, and one of subtrees at each border. | Only those above the service's own region. The plan keeps each top cell's site, which is all that a far start needed. Cells below a closed one are closed, so one held shape says whether any is open. The holder of a top cell judges its traffic. |
| Id pages | They are copied into the directory and evicted. | The same, so their partitions rest. With no room for the directory they are fetched, and followed. |

`RandomRegionsTest` now fails on a read of a foreign top cell's shape too.

## Rows of tiers that are far ahead

Rows are made for at most four versions past the one that is shown. With eight tiers the first is seven ahead, and its rows would all have been made between the announcement and the view.
A limit of eight would have doubled the rows that wait. Instead a push that arrives too early is prepared when the mirror comes within four of it.

## Measured

Three nodes and eight regional services ran on one machine. Bytes and packets are what all the services got from the nodes.

**With many subtrees in each region it gains nothing.** The loader deals a region's subtrees over all partitions. On 10 million edges and 128 partitions, a service still followed 92 to 122.

| 4,000 updates a second, 12 cores | KB a run | Packets a run | Nodes' cores | Services' cores | Freshness p50 / p99, ms |
|---|--:|--:|--:|--:|--:|
| Before, twice | 317, 277 | 138, 138 | 2.0, 1.6 | 3.8, 3.9 | 139 / 334, 120 / 313 |
| After, once | 310 | 139 | 1.8 | 4.0 | 133 / 268 |

**With fewer subtrees than partitions,** as at two billion edges, it does. On 4 million edges and 256 partitions, the services followed 8 to 31 each, so a run took 193 pushes in place of 2,048.
That was one run each on six cores, which were too few: both missed the limits, and the one that followed all met cold nodes. Its bytes fell from 527 to 373 KB a run, and its times say nothing.

## In the simulator

Half of the storms' mirrors follow only what they hold, and their reader evicts and takes up whole partitions at random.
`PlantedBugsTest` has a leader say that the first version after a rest changed nothing, which the check of views catches.
A client that took a resting partition to be unchanged failed 3 of the first 65 seeds. The scripted test of the race passed it, until it was made to start its run before the fetch.

The new draws gave seed 19 of the focus `losses` another history, which failed for [a fault of the simulated operator](tests-that-changed.md#a-returner-with-its-old-disk).
