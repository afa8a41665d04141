# Leads

What testers tried, what held, and what they had no time for.

## Tuples in doubt, rollbacks and constants

**Held.** Three nodes served HTTP and Java takers, with and without keys, on a bag, a table and a merged bag, in a plain space and one in runs.
Two trials had 31 faults: killed or paused nodes, and killed, paused or cut-off Java takers, beside deploys, backups, and "retry all" and "discard all" with nothing parked.
No tuple was lost or delivered twice. Restores into other counts of partitions had the same list, and "return all" emptied it. Without faults nothing stayed in doubt.

**Not shown.**

- A client that always closes by a reset, as some load balancers do, may leave tuples in doubt that it has got.
- The reply in two packets was measured only on Linux's loopback. Other stacks may still put their acknowledgement off.
- Guards may push a method past the size that the JVM compiles.

## Access, half-closed HTTP and Meridian's releases, before 0.7.0

**Held,** each in one trial on real processes:

- A good token got 208 of 208 lookups, with a lease of 10 s, through 14 s without a majority and a restart of every node.
- A node that was paused through the deploy that added `@OpenToWriters` refused 8 of 8 takes, leases and removals. `restore` asked at the second restore, and both flags did what they say. Three nodes' `audit.log` had as many lines as their logs.
- Under TLS, half-closed clients got 15 MB of pipelined pages and streamed tables whole. 18 half-closed takes lost no tuple.
- Monaco, loaded by 0.6.0, went through a roll, `cluster finalize` and its adoption under speeds, closures, incidents and origins. All 86 tables and routes from origins equalled those of a cluster that stayed on 0.6.0.
  Its lists of traffic, incidents and origins were equal too, after a loader was killed at the switch, and after a whole release.
- About 800 handmade tuples from a `write` token stopped no lookup, and no release.

**Not tried:** a task that fails at a map's switch, and Kafka's requests.

**From reading:** each restart of a node counts a dead service's lease anew, so nodes that restart more often than hourly would name it for good.

## The floor, a lost control group, and announced outputs

**Held,** on real processes, each once unless a count is given.

- Two new nodes beside one of 0.6.0 served takes, leases, completions, watches, cursors, deploys and rollbacks, in a plain space and one in runs. 0.6.0 restored the new backups, and took all folders over again. Named tokens and a revocation outlasted the way back.
- Monaco, released by this build before finalize, gave 400 routes of the same length on both releases' services, also after the node went back.
- `cluster finalize` under takes and completions lost and doubled none of 428 tuples. Leases that were released in a lagging tier under 0.6.0, before finalize and after it all returned, with and without a kill of every node.
- Two survivors founded a control group in four trials: with a command that was killed three times, with one of them paused at first, and before finalize. The old nodes left when they came back, and a new one fetched the programs.
- About 1,770 completions with outputs on other partitions, through seven kills and pauses, left every tuple once and no key held. No key stayed held after an accepted loss either.

**Not shown.**

- In a tier that lagged for 20 s, a timer did slip to the next run, but `await` never reported a finish before it, in four timings. It asks again as it waits, and each question gets a later run. A timer that is due within a message's delay, or 1% of one such wait, of an `await` may still be missed.
- Before finalize, a deploy does not notice a new method of `Out` that is called through the program's own subinterface. No task can get such an object from the runtime.
- Kafka's connectors of both releases were only compared by reading. 0.6.0 passes over the new records in `GROUP.progress`.

## Doubts of the authors, before 0.7.0

None of these has been shown on real processes.

- **Kafka.** A group's offsets are still read from a coordinator that may be deposed, and a topic's settings from any broker. A broker that is in sync, but that the client cannot reach, holds up starts and verdicts. A reader that dies before it sets a bad record aside has its repeat judged by a newer map.
- **Takes.** Java takes were 6 to 51% slower than on 0.6.0 in three pairs of runs at a load of 80 to 105; measure them on idle cores.
- **Meridian.** A map that is released again costs a lookup by id about 11% more, and a table with bearings four times as much. Any new code that walks edges must leave out made-up vertices.
- **Clocks.** Above nine nodes only a node's partners are asked for the time, and most of those may be fast.
- **Tests.** Since level 4 went, `WritePlansTest` and `ZeroRowsTest` no longer cover the repeat of a write without a plan. `ClusterCommandTest.aReleaseThatHasFailed…` failed twice on a busy machine; one was before it was rewritten, and the other was not traced.
- **Not yet tried by anyone but their authors:** the Kafka fixes, turning round, the charging of memory, and dozers.

## Kafka, turning round and dozers, before 0.7.0

All ran on real processes, at a load of 120 to 290 on 20 cores, and each once.

**Held.**

- **Kafka, three brokers with three replicas.** Brokers were killed, paused, cut off from the controller, wiped, moved to another port, replaced and killed all at once, and their partitions were reassigned. Half the connectors restarted during each kill, pause and cut.
  All 222,400 records passed `kafka in`, a rule and `kafka out` once and in order, and no connector exited. None exited under `group.protocol=consumer` either, but that trial gave no verdict; see below.
- **Kafka through the upgrade.** Both releases' connectors shared their groups, and were killed and swapped both ways. `cluster finalize`, a map's release and a kill of the node and the service followed, all under load.
  All 171,300 events came once and in order. No edge of Meridian went back, and each ended with its last weight.
- **Turning round,** on Monaco, Andorra and Utrecht. About 20,000 routes with bearings lay around restrictions, half of them among closures and jams. Each between two places equalled its table's cell, its annotations and steps added up, and none broke a restriction or used a closed edge.
  In 836 tables of 20 places, no lawful way through a third place beat a cell; ways that used the last resort did, and five earlier such cases were not traced. Turns in mid-road that were looked into were the documented last resort, or at a road too narrow for cars.
  With closures and added edges, no path, reach set or `nearest` named a vertex that the map lacks (Monaco and Andorra).
- **Dozers,** on three nodes of 96 MB. 6,000 triggers waited on 300 keys each, while inputs raced younger triggers and nodes were killed. About 3,200 fired, each once and in its key's order: in runs with `inOrder()`, and without either. No node ended.

**Not shown.**

- A producer may hear of an added partition long after the topic has grown, and then only when a broker dies. One did so after 30 s, and its retries at the old partition got later timestamps than its first records at the new one. `kafka in` followed the timestamps, as the manual says.
  But the manual's advice to pause producers is not enough unless they also refresh their metadata.
- In runs, the dozers' trial needed three minutes more than without. The machine was crowded, so measure that on idle cores.
- Tiny rows at a full follower, a deposed coordinator's offsets, and handmade phantoms were not tried. Nor was an exact oracle for times on a real map.

**The outside check, rolling from 0.6.0** (seed 451311, `--slow 4`). It got through the roll forward, back and forward, `finalize`, and seven faults. The tester then spoiled it, by ending its proxies for a minute and by changing the checkout that it ran from. So it must be run again.
Of 85 promises, 62 were kept, 18 untested and these five broken:

| Promise | Judgement |
|---|---|
| `errors` | The product, and [since mended](bugs/refusal-uses-key-up.md). An incident's `PUT` with a `ttl` had 18 attempts at three services while no node could reach another. Its 372 later repeats, with the same key and body, got 400 "used for a different request". The space had been fenced a minute earlier, and a node's old disk had just been put back. Eight rounds with a paused lone node did not show it. |
| `release-exact` | The checker. A release that timed out is not recorded, and the map switched all the same. Every answer since the last recorded release is exact for one map, with one switch, at run 2351. |
| `progress`, `recovery` | The tester's two mistakes, and the crowded machine for a release that outlasted 240 s. Not each failed call was read. |
| `rush-rate` | The crowded machine. |

## Working ahead, partial mirrors, layouts and timetables, before 0.7.0

All ran on real processes, on one crowded machine, and each once unless a count is given. Pauses and kills were signals, so no unsynced write was lost and no link was cut.

**Held.**

- **Regional services,** three on a graph of 61,000 edges in 24 partitions, of which each followed 3 to 10. That build of Meridian worked ahead in every new layout. Nodes and services were paused and killed, time was stolen until nodes said so, and the map was released twice.
  All 4,135 routes and their paths equalled Dijkstra's at their own run, and no fresh one was stale. Of 20,177 keyed rows, many of them repeated after a hang-up, none was lost or out of order.
- **The same through the upgrade,** with two regions and a whole service: from 0.6.0, forward, back, forward, `finalize`, and a kill of every node. It ran twice: with a release, and on a later build with stolen time. All 9,836 routes were exact.
- **Four tiers in any order,** twice, under pauses, stolen time, kills, paused rules, backups, and deploys that took `inAnyOrder()` out and put it back. One trial had a flood.
  Each of 145,000 writes passed all its tiers in one run, and those along one path kept their order. All 485 scans showed whole runs, and no task of stage 0 followed stage 1. 14,500 tuples were taken once each, and no timer was early. No write that got 429 was saved.
- **`meridian carry-over`** on Monaco, from 4 partitions to 24 and from 12 to 48, with stamped speeds, stops, closures, added edges, incidents and origins. Lists and routes were equal afterwards, after a second copy, after expiry, and under the same further feed.
  One comparison differed, while speeds were expiring between its two readings; the trial without short lives had no difference. At the new doors, repeats got their first reply, and other requests under a used key got 400.
- **Live reports,** at two services, through kills, a replaced timetable and a pause that outlasted the news. Each of 1,274 journeys showed exactly the messages up to its run. A message of 100,000 entities and 500,000 calls was taken.

**Found.** Reports reached another timetable's trip with the same id, lapsed when a feed was added, confused the days of an added trip, and took a loop's last call for its first. All four were mended, and their cases then passed.
A slow later tier holds no write back, which is a [known issue](../docs/known-issues.md).

**A wrong turn.** Two trials of the regional services ran on 0.6.0, because the script took its earlier release from a variable that was set already. Only a missing metric showed it. They are not counted above.

**Not tried.**

- A power cut under the rarer checkpoints; patches of cells as wide as a large map's; admission in a free-running space, from Java, or beside a dead partition.
- `at_goal` across a change of leader or a restore, and `carry-over` with Kafka readers or from a space of 0.6.0.
- Journeys from positions, drives, transit isochrones, and any real GTFS feed.

**From reading.**

- A repeat of a real-time message under its key gets 413 if the service's heap has filled since, and its `accepted` and `rejected` are worked out anew.
- `Writer.requireUnusedKey` also notes a key without its request's fingerprint. It runs only for a retired map that has lost rows, so a service that still has those rows might then answer 400.
- `carry-over` compares graphs by their counts and a digest of places. It undoes nothing, so an edge that is reset in the old space between two attempts keeps its weight in the new one.
- `Progress` has gained a component, so a record pattern that was written for 0.6.0 no longer compiles.

## Outside testers of 0.7.0

What they measured is in the [known issues](../docs/known-issues.md), or mended. These come from reading, and are untried.

- **Expiry and practice.** One step of an expiry may add more events than a watch's batch allows. `cluster autoscale` may add machines for the CPU that rows which cannot move keep using.
- **Clocks.** `AgreedClock` may keep a dead node's last reading, so that one more fast clock outvotes the rest.
- **Admission.** One HTTP caller's write without triggers may wait behind another's at the gate. A read with a timeout under 250 ms may get no goal. A pin waits for one replica only, which may be why cursors expired in cuts and drains.
- **Backups.** `S3Target.list` needs sorted keys, which Amazon's directory buckets are thought to lack. A restore of an old instant may race with the follower that deletes it. About 31 promotions in a row pass for a loss. Merged tuples' timers may be late after a promotion.
- **Constants.** Since 0.7.0, `ByteBuffer.wrap(BYTES).hasArray()` is false over a constant, and two `values()` of a constant map are not equal (measured).
- **Meridian.** Squares that are multipolygons are not walked. A `NEW` trip with an unknown route is accepted (measured). Regions can be very uneven: four had caches of 10 to 104 MiB (measured).

## The testers of 0.8.0

[What held](testers-of-0.8.md) is apart. These come from reading, and are untried.

**The core**

- A partition that is lost before a hold's seal should leave the same endless hold as one that is lost after it. Partitions below a lost relay should also miss the end of a drain.
- A widened round that waits at its own partition is never called off (`Rounds.callOffOverdue`). Local tasks that meet a held key may all stop behind one.
- Going from five replicas to three drops the last ones whatever their zones (`Planner.repair`), and a move within a zone has two of four voters there for a moment. Status says nothing of replicas that share a zone.
- The autoscaler judges memory by the sum of all nodes, so one large node can hide full small ones.
- Not tried: more than eight nodes, torn writes on a real device, the autoscaler under faults, and outages through the Java client.

**Clients and connectors**

- A `kafka out` that starts before its topic exists gives `GROUP.progress` the brokers' default count of replicas, which may be one.
- `LogProbe.lacksSome` called a gap harmless if a new leader answered `Unconfirmed`.
- After a restore in the same cluster, the completion of an old lease gets 400 and not `EXPIRED`, which should end `worker.py`.
- Not tried: short disks, Blackboard's own TLS and tokens, brokers' quotas, `meridian traffic`, tiers, cut links, and the order of asynchronous writes under admission.

**The operator's tools**

- With a follower on the car's space, an idle truck's space gets a `FeedCopy` and a saved state every second (measured).
- While the car's space is absent or being restored, `/ready` is 200 and journeys walk in straight lines.
- A standby settles whether it keeps tokens at its start, and not at its promotion.
- `replicas_short` compares with the present voters, so no alert fires for a cluster that a removal has left with one or two nodes.
- `blackboard credentials` overwrites an `https.p12` of another authority without a word.
- Not tried: a power cut of a target, S3, the autoscaler, and a roll at a high rate.

**The fixes of the runtime**

- In a mixed cluster, a leader of 0.7.0 does not clear a parked write's note, so a later retry may still undo a write. `UnparkWrites.unpark` counts an overtaken write as retried.
- An `await` that is repeated at its goal, in tiers with timers, may need a run beyond it. The receipts of `Rehome`, and the notes of discarded parked writes, are never removed.
- Just at a finalize, a follower's point may name level 7 and hold rows of level 8, since `Follower.read` waits only 200 ms for the map.
- A `promote` that timed out cannot be taken back, and one with `--force` beside it overwrites its word. A later `promote` of a promoted space prints "serves" however old that is.
- A standby's refill counts its old hidden space's room. In a paused copy in runs, `await` may say "finished" beside a completion's outputs.
- A healthy mirror may count as absent when 16 versions follow a quiet spell, and then read gaps.
- Not tried on real processes: goals, parked writes, rules that see a job in its pause, S3, a full target, `--keep`, keyed takes after a restore, and the followers' memory.

**The fixes of Meridian**

- While the car has lost a road and the truck has yet to gain it, `open` is rejected as unknown, and the truck then gains the road closed.
- Each repeat of a large real-time message writes new pieces, which stay for an hour. One that is parked and retried after that has lost them.
- A first `load --profile` that is refused before finalize has already written its profile's row.
- `/ready` looks only at the car's link, so a lagging profile or timetable passes it.
- Not tried: Kafka readers, accepted losses, large maps, and faults of nodes during a roll.
