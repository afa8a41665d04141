# Leads

## Tuples in doubt, rollbacks and constants

**Held.** Three nodes served HTTP and Java takers, with and without keys, on a bag, a table and a merged bag, in a plain space and one in runs.
Two trials had 31 faults: killed or paused nodes, and killed, paused or cut-off Java takers, beside deploys, backups, and "retry all" and "discard all" with nothing parked.
No tuple was lost or delivered twice. Restores into other counts of partitions had the same list, and "return all" emptied it. Without faults nothing stayed in doubt.

**Not shown.**

- A client that always closes by a reset, as some load balancers do, may leave tuples in doubt that it has got.
- The reply in two packets was measured only on Linux's loopback. Other stacks may still put their acknowledgement off.
- A row in doubt whose key a deploy has changed may go back although it was written and removed at its new key since.
- Guards may push a method past the size that the JVM compiles.
What testers tried, what held, and what they had no time for.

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
