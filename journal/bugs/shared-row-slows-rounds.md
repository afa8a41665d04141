# A large row that all tasks read gave each a round of its own

- **Found by** a check of the fix for [lent rows](lent-rows-end-full-node.md), by another model. That fix had caused it.
- **How it showed.** 6,000 orders each read one price list of 300 kB and set an account. They took about 40 s, against 2 s in 0.5.0.
- **Cause.** A rule had one estimate for all its inputs, so each account seemed large too. Rounds of one task then confirmed that estimate for ever.
- **Fix.** `LoanSizes` learns by rule and type, and remembers its last 32 large keys, which it leaves out of the average. A round may pass its first task's bytes by a quarter, so small rows come along with a large one.
- **Considered.** Dividing by more tasks. Small rounds would then seem free, although each borrows the whole list.
- **Cost.** The borrower goes through each grant's rows once more.
- **Test.** `LargeLoansTest.aLargeRowThatAllTasksReadDoesNotPartThem`.
