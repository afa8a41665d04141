# Journal

One entry for each design decision: the problem, the options with their numbers, the choice, and what went
wrong. The figures are those of the time; [performance.md](../docs/performance.md) has the current ones.

## Programs

- [What deploy checks, and how](checking-programs.md)
- [Stopping a rule that loops](stopping-a-looping-rule.md)
- [One codec for tuples, messages and disk records](record-codec.md)

## Partitions

- [A log entry is the difference between two frozen states](entries-are-differences.md)
- [Patching large rows by the amounts added to them](patching-rows.md)
- [Tasks with keys on several partitions reserve them in rounds](reserving-in-rounds.md)
- [The end of a run is found with hashed channel counts](finding-the-end.md)
- [A partition slows its rhythm as its fan-out grows](pacing-by-fan-out.md)
- [What a tiny task costs, and where relay and hot stop](cost-of-a-tiny-task.md)
- [Three ways in which a node wrongly stayed full](a-full-heap-that-was-not.md)
- [Snapshots: the state on leaving a version, plus late chunks](snapshots-without-stopping.md)

## Replication and nodes

- [Writing our own Raft](our-own-raft.md)
- [Replicas that may have forgotten](the-restart-rule.md)
- [Noticing failure without heartbeats in every group](liveness-by-pairs-of-nodes.md)
- [Running partitions beside one loop thread](machines-as-actors.md)
- [A lone hop is a sync and its wake-ups](a-lone-hop.md)
- [One log for all groups, and a witness outside it](one-log-and-a-witness.md)
- [Which JVM a node gets](jvm-flags.md)
- [Flat memory and disk, and a node that comes back](flat-memory-and-disk.md)

## Clusters and clients

- [The control group says where; each group's leader does the moving](moves-belong-to-the-group.md)
- [Placing by size, without fighting the other balances](placing-by-size.md)
- [Why a joining node slowed everything, and it was not the disk](a-node-that-joins.md)
- [What broke on the way to 1,000 nodes](a-thousand-nodes.md)
- [What broke on thirty machines, and why Meridian gained nothing from 64](thirty-machines.md)
- [Meridian on 4, 16 and 64 machines: twice a step, not three times](meridian-on-many-machines.md)
- [Retrying calls safely, in order, without piling up](retrying-calls-safely.md)
- [Searching by a field without holding up tasks](searching-by-field.md)
- [Why a command takes a third of a second](starting-a-command.md)
- [Reading large rows in nanoseconds, at one version](mirroring-tables.md)

## Meridian

- [A task per vertex, or per cell](task-per-vertex-or-per-cell.md)
- [A contraction hierarchy, computed cell by cell, in place of an overlay](hierarchy-or-overlay.md)
- [Cutting 17 million vertices in under a minute](finding-cuts.md)
- [A generated country that does not flatter the index](generated-roads.md)
- [What limited the main job, one thing after another](main-job-bottlenecks.md)
- [Full load from the first second](the-first-minute.md)
- [The cost of a lookup](the-cost-of-a-lookup.md)

## Checking and measuring

- [The baseline](baseline.md)
- [How the main job is measured](measuring-the-main-job.md)
- [One simulator for the real nodes, and checkers that also judge real processes](the-simulator.md)
- [What the simulator and the chaos runs found](what-the-simulator-found.md)
- [Tests that pass on a fast machine and on a slow one](tests-that-pass-every-time.md)
- [A check from outside](outside-check.md)
- [Trying the product as a new user](as-a-new-user.md)
- [Reading the code against what it relies on, and feeding it nonsense](reading-against-the-documentation.md)
- [Reviewing the whole tree, and the changes of 0.2.0](reviewing-the-whole-tree.md)
