# Initializers ran in the order of their names

**Found by** an outside test of the engine, by a model.

**How it showed.** A constant was 0 in a rule and 2 in plain Java. Renaming a subclass mended it.

**Cause.** The subclass sorted first. It began its superclass's initializer, which built an instance before the subclass's own
constant was set.

**Fix.** `Initializers` walks through each possible beginning, and takes those in which no field is read before it is set. See
[the design](../alike-on-every-node.md).

Superclasses first would mend the case that was found, but not two unrelated classes that name each other; the test has both.

**Cost.** Some time at each load; not measured. A stored program keeps its old order until it is deployed again.

**Test.** `AlikeEverywhereTest.plainJavaComputesOnOneThread`.
