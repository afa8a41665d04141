# A cancelled take reordered triggers and reset `deliveries`

**Found by** an outside test of recorded histories, by a model.

**How it showed.** Jobs 1, 2 and 3 waited at one key. After a cancelled take of job 1 they fired as 2, 3, 1, and its second lease said that it was the first: 66
of 69 times.

**Cause.** The tuple came back as a new arrival, with a new row and time. Its count of deliveries had gone with the old row.

**Fix.** The reply of a [handover](../handing-over.md) carries the row, the arrival time and the count, and `Tuples.putBack` restores them, however late. A
lease that reached nobody counts as no delivery.

**Cost.** See [the design](../handing-over.md#cost).

**Test.** `HandoversTest.aTupleKeepsItsPlace…`, `noYoungerTriggerOvertakes…` and `aTakerThatRefusesATupleDoesNotPutOffItsTimer`.
