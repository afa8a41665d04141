# An array of arrays ended its node

**Found by** an outside test of the engine, by a model.

**How it showed.** `new long[n][n]` with an n of 100,000 filled the heap, and ended two leaders in turn.

**Cause.** It is one instruction, which was not among those whose size is checked, and nothing can stop a thread inside it.

**Fix.** The lengths are multiplied first, with the rows' headers, and held to the limit of one array. So is `String.repeat`. What the JDK allocates
piecemeal in a stream is stopped as in [known-H1](known-H1.md).

**Cost.** A few multiplications for each such array.

**Test.** `BudgetTest.whatOneStepWouldAllocateIsCheckedFirst`; `StoppableTest` shows that a small one keeps its shape.
