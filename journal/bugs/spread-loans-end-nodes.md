# With many partitions, a rule that cleared a table still ended its nodes

- **Found by** a check of the fix for [lent rows](lent-rows-end-full-node.md), by another model.
- **How it showed.** Three nodes of 256 MB held 1,200 rows of 100 kB in 48 partitions. One trigger for each row ended one or two nodes.
- **Cause.** Only each round was bounded, and to no less than one task. Every leader started a round for every set of partitions.
- **Fix.** Rounds now [wait for room](../room-for-loans.md) before they start.
- **Test.** `LargeLoansTest.soAreRowsThatEachGetARoundOfTheirOwn` and `SpareLoansTest`.
