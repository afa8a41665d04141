# A rolled-back rule that moved a row erased its newer fields

**Found by** an outside test of the engine, by a model.

**How it showed.** `Booking` gained `deposit`, and the program was rolled back. A rule removed a booking and put it on another day, or back on the same one. Deposits of 500 became 0, and nothing was parked.

**Cause.** The guard exempted every row of the table from which one was removed, and did not even run if only a table's own record had grown. A removal also made the task forget the stored row.

**Fix.** [The guard now lists the safe cases](../guarding-rolled-back-tasks.md). A row that is put back unchanged keeps its data, and a moved one parks its task.

**Cost.** A rule that resets a row, by removing it and putting a fresh one, is parked too if the row has such data. Nothing tells it from a change.

**Test.** `RolledBackTasksTest.everyStampStaysWithItsOwner` and `aRowThatIsRemovedAndPutBackKeepsItsStamp`.

**On the way.** `UnknownFieldsTest` had expected the reset to erase the fields. It now expects the task to be parked.
