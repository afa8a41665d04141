# A take or a poll was refused within its wait

- **Found by** an outside test of the clients, by a model.
- **It showed** with a node down for 10 s, and calls that wait 60 s under `within(1 s)`. The take failed after 1.1 s, and the poll after 6.2 s.
- **Cause.** Each step of a call got only the timeout, and its failure ended the call. A waiting read of a space in runs, and the look-up of an idempotency key, had the same fault.
- **Fix.** Each step gets what is left of the wait, and the timeout on top. A watch's shared long poll is sent again after an outage, and each caller's own last sweep decides.
- **Cost.** A take that has chosen a partition stays with it while it is down, for its whole wait, or as long as a change may be retried.
- **Test.** `WaitsOutlastOutagesTest`, whose five cases all failed before.
- **On the way.** Giving the first look at all partitions the long patience too would let one that is down hide tuples that arrive at the others. It gets a second at most, and the take then waits on all.
