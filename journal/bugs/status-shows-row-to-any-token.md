# Status showed a row that could not expire to every token

- **Found by** an outside tester of 0.7.0, a model.
- **How it showed.** A token that could only monitor another space read a payment's card in `cluster status`. The node's log had it too.
- **Cause.** The row's text and the exception's message went into the node's problems, which need no role.
- **Fix.** Status and the log name only the expiry, the partition and a count. The space's statistics add one key, as they show hot keys. The error is told by `explain`, which needs the right to read the row.
- **Test.** `RowExpiryTest.aRowThatCannotMoveStaysAndIsNamed` compares the whole line.
- **Cost.** The operator needs two more commands to see the error.
