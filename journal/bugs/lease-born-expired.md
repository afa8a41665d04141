# Beside long tasks, a short lease had run out before its worker got it

**Found** by an outside test of the clients, by a model.

**It showed** with tasks of 3 s queued on a partition. A lease of 2 s that was completed at once was `EXPIRED`, every time.

**Cause.** Two, each enough alone. The lease counted from the start of its batch, though the reply waits for the batch's tasks. And a
completion counted as arriving when the partition got round to it, which was a whole task later.

**Fix.** As a batch ends, the leases that it granted or renewed get back the time that it took, if that is over a twentieth of their term.
A call is judged as of the earliest moment at which it can have reached the node: the start of the batch before it was handed over.

**Tried and dropped.** Counting from the entry's commit. The reply leaves on another thread, which may be a whole batch before the partition hears of the commit.

**Cost.** Beside a long task, a completion that is late by less than that task may still count. Nobody else has had the tuple then. Speed was not measured.

**Test.** `LongTasksTest`, the three cases about leases.
