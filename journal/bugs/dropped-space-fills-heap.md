# Writes were refused as `full` just after a space was dropped

**Found** by CI: `FullHeapTest.aDroppedSpaceLeavesTheHeapAtOnce` and `GreedyReadersTest` each failed now and then under load.

**It showed** as "121 MiB held, 112 MiB allowed" on a node whose account was half empty. Copies of `GreedyReadersTest` side by side,
with a heap dump at each verdict of `HeapBudget`, gave two causes. `FullHeapTest` itself did not fail in 25 runs.

| Cause | Seen | Fix |
|---|---|---|
| Timers cannot be cancelled, and refer to a closed replica for 0.2 s to a minute. Its charge ended at once, and its tuples stayed. | 118 MiB live with 58 charged; the dropped rows hung from a timer of `Gate` | `Machine.discard`: a closed partition lets go of its state, whoever still refers to it |
| Each checkpoint under way kept a buffer of its largest piece, uncharged, and up to 64 begin at once. | 11 MiB in a heap of 150 | `Pieces` keeps no buffer between pieces |

Neither ended with a fall of the account, so the verdict stood for 30 times a collection's length.
Cutting each timer's reference, as had been done for `Actor`'s alarm, would have left the next timer to find.

A verdict used to be judged again once [a crowd of readers](full-after-readers.md) had left. That now holds for every use of memory that was busy at the time, once each.

**Cost.** One more short-lived buffer for each piece of a checkpoint. While the heap is full, at most one more collection for each use that falls idle between two timed ones. Neither was timed.

**Left.** A replica that is in mid-turn when it closes keeps its tuples until that turn ends. While a crowd is really filling the heap, writes are still refused.

**Tests.** `DroppedSpaceTest`, `AccountAgainstHeapTest.checkpointsHoldNothingBetweenTheirPieces` and `HeapBudgetTest`.
