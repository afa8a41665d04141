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
