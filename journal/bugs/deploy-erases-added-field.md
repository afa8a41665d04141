# During a deploy, an old rule erased an added field

- **Found by** an outside test of runs and upgrades, by a model.
- **It showed** when a client with the new record wrote while `deploy` ran. A few acknowledged rows a deploy lost their `email`.
- **Cause.** The client went by the map. The partition's old codec skipped the extra bytes, and its layout had no such field to carry, so its rule stored the row without it.
- **Fix.** Such a tuple waits until the partition has switched. [Calls and replies name a revision](../naming-the-revision.md) has the design and its cost.
- **Test.** `CallsAcrossUpgradesTest.anAddedFieldWaitsForTheRulesThatKeepItAndOtherWritesDoNot`.
