# The order of writes

A change whose call has ended comes before every change that begins later: at its key, and in the versions. Three bugs broke that, through
[a completion's outputs](bugs/completed-output-overwrites-later-write.md), [tiers](bugs/tiers-reorder-writes.md) and [a timeout during a cut](bugs/scan-lacks-earlier-unknown-write.md).

## A change waits until its version is certain

[A cut](a-cut-waits-for-all.md) kept answers. Now `WriteOrder` also keeps the changes, unsaved, until the cut has passed. The next cut can be the first news of that, and then they get one batch before it.

A later tier asks the coordinator for the run. The coordinator confirms its lead, and names the first tier's next run once the cut before that has passed. An earlier answer would be too high for
a partition of the first tier that has not made that cut. The write is saved at once, under its run, so a long run holds up no writer.

## A completion waits for its outputs

The reply stays at the job's leader until the outputs' chunks are acknowledged. A new leader finds those chunks in its outbox, so a repeat waits too.
They are marked, which makes the receiver accept and acknowledge them at once.

In runs the chunk leaves before its run, and its tuples join the receiver's inbox in their turn among its writes. No run counts it, or steady completions could keep one from ending.
If it is still unacknowledged as its run begins, an empty chunk follows it, which the run does count. So a job and its outputs are always in the same version.

## What was weighed

| Idea | Why not |
|---|---|
| Tear the version when a kept answer outlives its call | The tasks of a torn run do run, and a space that is slow to cut would tear every version. |
| Hold a completion, or a later tier's write, until its run begins | It needs no new format, but a long run would time every worker out. |
| Admit outputs before the receiver's own writes | Then a write and a later completion change places. |
| Keep the sender from being quiet until its chunk is acknowledged | The receiver's older report of quiet would still count, and the run would end without the chunk's tasks. |

## What is left

- The outputs of a completion that ended as `Unknown` could follow a later write, until 0.7.0 [announced them](announcing-outputs.md).
- Until an upgrade is finalized, tiers and the outputs in runs behave as in 0.5.0, whose leaders would misplace the new rows and chunks.
- Long tasks in partition 0 slow writes to a later tier. In the script `long-task-slows-later-tier`, tasks of 0.5 s make such a write take 2 to 3 s in place of 10 ms. No test times a completion.
