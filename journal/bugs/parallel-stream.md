# A parallel stream lost a task's outputs

**Found by** an outside test of the engine, by a model.

**How it showed.** A rule emitted 5,000 payments from `StreamSupport.stream(rows, true)`. Some tasks committed with fewer, and no
error.

**Cause.** Threads were refused by the name `parallel`, and this one is a boolean. The pool's threads raced on the task's outputs.

**Fix.** `StreamSupport`, `Gatherers.mapConcurrent` and an inherited `parallelStream` go to `Portable`, which stays on the task's
thread. That also mends stored programs. A deploy now judges the methods that a program's class inherits from the JDK. See [the
design](../alike-on-every-node.md).

**Cost.** Such a task uses one core, as all others do.

**Test.** `AlikeEverywhereTest.plainJavaComputesOnOneThread` and `anInheritedParallelStreamIsRefusedAndAStoredOneIsSequential`.
