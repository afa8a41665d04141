# An inherited static method was stripped

**Found by** an outside test of the core, by a model.

**How it showed.** Every task was parked with `NoSuchMethodError`.

**Cause.** Methods were looked up breadth first, which met an interface's static method of the same name.

**Fix.** As in the JVM, superclasses come first, and an interface's static and private methods are not inherited. See [the
design](../alike-on-every-node.md).

**Cost.** A stored program must be deployed again, since its jar may lack what the method needs.

**Test.** `AlikeEverywhereTest.plainJavaComputesOnOneThread`.
