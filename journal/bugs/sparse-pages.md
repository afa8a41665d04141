# Rows that removals left behind held many times their charge

**Found by** a model that read the account of memory, and then shown in a test of the store, not on real processes.

**How it showed.** Of 3 million rows, one in 5, 32 or 1,000 was kept. Each time the live heap was over 1.25 times the charge.

**Cause.** A page went only when it was empty, and kept its arrays until then. Only rows are charged.

**Fix.** A removal that leaves a page a quarter full joins it with a neighbour, if both fit in three quarters. One whose arrays are
twice too long is copied at its size. Inner pages do the same.

**Cost.** A removal makes these tests at each level, and a page that drains is copied up to three times. That was not timed. No format changed.

**Test.** `AccountAgainstHeapTest.theFewRowsThatRemovalsLeave`. `StoreTest` compares forks and deltas with a sorted map.

**On the way.** Charging by pages would make a replica's size depend on its history, so that replicas would disagree, and would refuse
writes inside the quota.
