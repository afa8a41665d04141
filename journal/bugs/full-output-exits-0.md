# Commands exited with 0 though their output was lost

**Found by** an outside test of the clients, by a model.

**How it showed.** `explain`, `spaces --json` and `cluster status --json` to `/dev/full` exited with 0.

**Cause.** Only the helper that prints JSON lines looked for an error.

**Fix.** `Conventions` looks once, as any command of either program ends. If `take` can show a tuple on neither stream, that goes back.

**Cost.** None.

**Test.** `TakersThatLeaveTest.aCommandThatCanWriteNothing…`.
