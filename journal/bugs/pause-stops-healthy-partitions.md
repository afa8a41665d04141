# A pause stopped the tasks of every partition while one lacked its majority

- **Found by** an outside test of runs and upgrades, by a model.
- **How it showed.** With two of five nodes down, tasks fired on 14 of 20 partitions. After `pause` of an unrelated rule they fired on none.
- **Cause.** The coordinator took old reports as proof that all partitions answered, and nothing could take a pause back.
- **Fix.** It asks first, and calls off a drain that does not end. [The design](../turning-back.md) has the cost, and what remains.
- **Test.** `UnfinishedUpgradesTest.aPauseStopsNoPartitionForLongWhileAnotherLacksItsMajority`, with the loss before the pause and at each moment of it. A test of leases had used this bug to hold up a completion, and now uses a hold.
