# A rolled-back task swapped records that look alike, and was not parked

**Found by** a check of the fixes to rollbacks, by a model.

**How it showed.** Two carts held `Order("tea")` with different tips. After a rollback to a program without tips, a task swapped the orders, and each tip stayed in its cart.

**Cause.** A field that looks unchanged keeps its unknown data. `RollbackGuard` looked for other sources of the same looks only among tuples that had unknown data and no successor.

**Fix.** All the fields that the task has seen with a record of those looks must agree on their unknown data. Otherwise the task is parked.

**Cost.** A rolled-back task that merely updates two such rows is parked too.

**Test.** `RolledBackTasksTest.aSwapOfItemsThatLookAlikeIsParkedIfTheirStampsDiffer`. Three of its four cases failed before the fix, and the fourth is the control.

**On the way.** The first fix passed its test and still failed the script: a row that is overwritten unread did not count as seen. Parking every task that meets two look-alikes within one list would park each update of a cart with two teas. Reordering those stays a known issue.

**After a check.** A model that checked the fix found that an order with the same address for shipping and, in an `Optional`, for billing was parked at any update. Fields are now compared by the records in them, whatever holds those. Two different lists that share a look-alike still park the task.
