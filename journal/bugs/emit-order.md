# Emits to two bags at one key fired in reverse

**Found** by an outside test of the engine, by a model.

**It showed** when one task emitted `Opened(k)` and a later one `Closed(k)`, whose rule had a `when`. At every key of the emitting partition, and
at no other, the close fired first.

**Cause.** A tuple's age is the number that it gets as it is added. Three ways lead there from an emit, and they passed each other:

| Way | Taken by | Added |
|---|---|---|
| `Intake`'s buffer | a tuple for the own partition whose one task runs on arrival | when its turn comes |
| Directly | any other for the own partition | at once, so ahead of the buffer |
| A round's release | a tuple for another partition's bag that is read with `all` | after all tuples of the same chunk, even later ones |

The test found the first two. The third was found by looking for the same mistake, and showed in the simulator.

**Fix.** Before a trigger is added directly, the buffer is emptied; also for a lease's outputs. [No tuple travels in a release](../returning-lent-rows.md#emits-go-ahead-of-the-release) any longer. The manual had promised order only "to a bag", and now promises it across bags.

**What failed.** Letting later emits ride in the release too. Hidden from the round's own tasks, they left one asleep. Shown to them, they
[passed parked tuples](rider-overtakes-parked.md). And they [filled the heap](riders-kill-nodes.md).

**Cost.** A program whose tasks emit both kinds of trigger to their own partition loses the buffer's saving for those that wait in it. Not measured.
A tuple that triggers no rule still passes the buffer, since nothing can tell.

**Test.** `EmitOrderTest`.
