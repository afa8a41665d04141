# A row expired although it had been renewed in time

- **Found by** an outside tester of 0.7.0, a model, by reading and then on three real nodes.
- **How it showed.** A table in tier 1 moved its expired rows to a bag. Of 100 rows that were renewed or removed 400 ms before their deadlines, 68 reached the bag. Without tiers, 10 of 100 rows passed a confirmed trigger that would have renewed them.
- **Cause.** The leader filed its list of due rows for its own next run, at key 0 of the inbox. That enters ahead of a later tier's writes, and ahead of every task of the run. Without runs it did not wait for older triggers, as a write does.
- **Fix.** The expiry [takes its turn](../an-expirys-turn.md). In runs the list goes under the run after the one that a write would get. Without runs a row waits behind the triggers at its key.
- **Tests.** `ExpiryOrderTest`, and the simulator's `ExpiringHolds`, which with the guard's check failed 38 of 100 seeds before the fixes.
- **Cost.** In runs a row goes one run later, and an idle space makes two runs for it. A later tier asks the coordinator once for each 1,024 due rows. No format changes.
- **What is left.** Without runs, a trigger at another key has no order with the expiry, as it has none with a write.
