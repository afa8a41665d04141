# An ordered take passed over the first match while a task read it

- **Found by** an outside test of the core, by a model.
- **How it showed.** On one node, a rule with triggers on another partition read the row of the lowest rank. The only taker got the second row in 102 of 200 takes. 0.5.0 does the same.
- **Cause.** A search skipped matches at reserved keys, and queued only if it found no free one. That suits a take without an order.
- **Fix.** A search with an order ends at its first reserved match. It gives what it has found, or queues for that key. Takes, leases and the looks before a take with an idempotency key share this code.
- **Cost.** An ordered take may wait for a round, also for one that waits for a lost partition. A take of several may get fewer.
- **Test.** `IndexesTest.anOrderedTakePassesNoMatchThatATaskHasReserved` fails without it. The first case then passed twice on a real node.
