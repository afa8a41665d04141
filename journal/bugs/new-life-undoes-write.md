# A new life undid a saved write

**Found** by the simulator, in one seed of 12,500, while [its excuses were narrowed](../narrower-excuses.md). The old checkers would have seen it too.

**It showed** in a space in runs, after `--accept-data-loss`, though no partition had lost anything. An acknowledged write of a row was gone, and a task's older change stood in its place.

**Cause.** A [new life](../a-new-life.md) begins with one run that takes in all that was unfinished or waiting. A partition lets in its run's writes before it accepts any chunk, and asks for no
reservation, since an ordinary run begins with none. Here a decided round still held the row, and its release landed on top of the write.

**Fix.** While something waits to be let in and another partition holds keys, `Admission` first accepts that partition's chunks, until it holds none or its next chunk calls its rounds off.
That chunk waits, since a new round may follow in it, and no task may see the partition without its run's writes.
Leaving the writes to the next run would have been shorter, but their clients have been told of an earlier one.

**Cost.** In a new life, such a partition waits for one chunk from each partition that holds keys. An ordinary batch in runs looks whether a tree or two are empty. Time was not measured.

**Tests.** `NewLifeTest.aWaitingWriteComesAfterARoundThatHeldItsRow` got 1 for 100 without the fix. The seed passes with it, on the commit where it failed. It was not tried on real processes.
