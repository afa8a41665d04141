# A record lost its newer field in a type that the newer program had left out

**Found by** an outside test of the engine, by a model.

**How it showed.** One deploy gave `Charge` a tip and left out `Failed(Charge)`. After a rollback a rule wrapped a charge in a `Failed`, and its tip of 7 became 0.

**Cause.** The guard asked the written type which fields it lacked. A type that was left out had never gained any.

**Fix.** [The guard now lists the safe cases](../guarding-rolled-back-tasks.md). It looks at the records in the written value, whatever its type has gained.

**Cost.** The task is parked.

**Test.** `RolledBackTasksTest.everyStampStaysWithItsOwner`, whose `Crate` is left out.
