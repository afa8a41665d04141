# Retrying all parked tasks ended node after node

**Found** by an outside test of the operator's tools, by a model.

**It showed** with 370,000 parked tasks in one partition, on nodes of 200 MB. The leader ran out of memory, and the client repeated the call at the next.

**Cause.** One call made tasks of all of a type's parked tuples, in one batch and one entry.

**Fix.** A call does a page of 4,096 tuples or 4 MiB, and says where the rest begins. The client goes on from there, so a task that fails again is not tried twice.
Tuples that arrive after the first page are left alone. A refusal after the first page is reported as unknown.

**Cost.** A commit for each page, and in a space with runs a run. A partition's tasks no longer return all at one moment. The request and its reply changed.

**Test.** `ParkedArrivalsTest.manyAreRetriedInPagesAndEachOnce`.
