# A consumer that takes a held producer's outputs waited behind it for good

**Found** by a check of [the fix for overtaking](held-task-overtaken.md), by a model. It was never released.

**It shows** when one rule makes large parts at a key, a later trigger there takes them, and both count in one row. The space stopped for lack of room with 2,314 parts made and none taken. 0.5.0 finishes.

**Cause.** `Overtaking` let a consumer pass only if the outputs were its triggers, and not if they were an input that it takes.

**Fix.** `Emissions.supplies` counts taken and gathered inputs too.

**Cost.** A cancellation that takes an order's output can pass a held order at its key, as in 0.5.0.

**Test.** `OvertakingTest.soDoesOneThatTakesTheOutputsAsAnInput`.

**On the way.** A rule that makes room by removing table rows at the same key still waits. Letting it pass would let a cancellation overtake its order, so it is a known issue.
