# A table of shorts or chars was counted at twice its size

**Found by** a test of this round's fixes on real processes, by a model.

**How it showed.** On a heap of 512 MiB, a task that made `new short[6000][6000]` was parked for its size. That is 72 MB, under the sixth that a task may hold.

**Cause.** An element's size came from its slots on the JVM's stack, where a `short` or `char` takes four bytes. The [check of arrays of arrays](grid.md)
spread that error to tables. A reference was guessed too: at eight bytes in a plain array, and at four in a table.

**Fix.** `Checks.bytes` names each type's size, for both kinds of array. A reference is four bytes if the JVM compresses them, and eight if not.

**Cost.** None as a task runs: the sizes are constants in the rewritten code.

**Test.** `ArrayPriceTest` compares each type's price with what the JVM allocates. It failed for `short` and `char`.
