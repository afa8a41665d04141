# A rolled-back join gave one tuple's newer field to the other

**Found by** an outside test of the engine, by a model.

**How it showed.** A rule consumed a buy and a sell, and emitted the rest of the sell. After a rollback, that rest had the buyer's account.

**Cause.** The guard counted only the consumed tuples that had unknown data, so a join in which one side had any passed for a rewrite of that side.

**Fix.** [The guard now lists the safe cases](../guarding-rolled-back-tasks.md). It counts every tuple.
A rolled-back merge made the same graft if it built its winner anew. Its arrival is now parked if the result takes any value from the side without the data.

**Cost.** Such joins wait for a program that knows the field. So does a sum that happens to equal one of its terms.

**Test.** `RolledBackTasksTest.everyStampStaysWithItsOwner`, and `RolledBackValuesTest.aMergeGivesNoSellerTheAccountOfAnother`.

**On the way.** Parking every computed result of a merge would be safer still, but would stop each counter that has such data for as long as the rollback lasts.
