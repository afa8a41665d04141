# Room for loans

An owner stores and logs the rows that it lends, and cannot refuse. So borrowers must hold back, and [bounding each round](bugs/spread-loans-end-nodes.md) was not enough.

- Each round is charged what it expects to be lent (`LoanSizes`, `LoanBudget`). That comes out of its leader's own share, or else out of a spare that the space's leaders on the node have in common (`SpareLoans`).
- A round waits only before it starts. It then holds no key, so waiting for room cannot deadlock.
- Leaders get the spare in turn, and a loan that is larger than all of it goes alone. Letting each leader have one round in any case would need no line, but with 1,000 partitions that is a whole table again.
- A charge to the spare lapses after 2 s. Otherwise rounds that wait for a lost partition would stop all others. This also clears up after a leader that is deposed or stuck.
- Before its first round, a leader takes a key to be as large as the average partition, between 64 KiB and 1 MiB.

No message or stored byte changed.

**Cost.** A new leader of a large partition needs one or two more small rounds. A leader that waits looks for room every 10 ms. Rounds that are stuck can delay those that need the spare by a few seconds, until [their partitions are known to be lost](bugs/lost-partition-stalls-other-loans.md).

**Limits,** by reading. The estimate does not foresee rows that are far larger than the last ones. Each space has its own spare, which follows the borrower's heap and not the owner's. Rounds whose charges have lapsed may all be granted at once.
Since 0.7.0 [owners cut or put off their grants](the-holder-charges.md), which covers these.
