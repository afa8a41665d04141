# A completion's output overwrote a later write, and an ordered take missed one

- **Found by** an outside test of the core, by a model, on real processes.
- **How it showed.** A client completed a lease with an output for another partition, and after the reply wrote to the same key. A merge that keeps the last tuple kept the output. In a free-running space, an ordered take after the reply got a later tuple than the output.
- **Cause.** The reply left once the job's partition had committed. The output was then in a channel, or in runs had not even set out.
- **Fix.** `Deliveries` keeps the reply until the outputs' partitions have committed them. In runs they travel at once, from level 6 on. [The order of writes](../the-order-of-writes.md) has the design.
  A task's output can be on its way just as well, so an ordered take at a key now waits for a snapshot if the program has rules.
- **Cost.** Such a take needs every partition. Such a completion takes a second commit and two more hops, and needs its outputs' partitions.
- **Test.** `WriteOrderTest`.
