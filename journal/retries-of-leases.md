# Retries of leased tuples

A fleet's back end wrote its back-off and its limit on attempts by hand. A worker cannot do that for a job that kills it. Partitions already counted each tuple's deliveries.

**The pause** is a lease that nobody holds. It needs no new tree, and failover, takes, rules and `leasedInOrder()` already treat such a tuple as aside.
Emitting the job again with a timer would have lost its count and its place at its key.

**Giving up** had two designs. Only the second was built.

| Option | Verdict |
|---|---|
| The leader completes the lease, with the failed tuple as its output | A completion may be refused during a deploy, in a full space or for a reserved key, and there would be no client to try again. |
| A rule that fires only for tuples whose attempts are spent | Chosen. It has runs, tiers, back-pressure, parking and pausing as any rule does. Leases and takes pass over such a tuple meanwhile. |

A trace does not show deliveries. So the serial replay does not demand that this rule fires, and the simulator's `RetriedJobs` checks the counts from outside.
Backups have no counts either, so a restored job gets all its attempts again.
