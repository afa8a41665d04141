# Equal tuples lay at different keys

**Found by** an outside test of the engine, by a model.

**How it showed.** A key function joined a set's members. Four messages between two people made three chats.

**Cause.** A task's output was keyed as it was emitted, and everything else after it had been stored, and so sorted.

**Fix.** If a type holds a set or a map, `TupleType` gives its key and row functions a decoded copy, unless the key is a plain
field. See [the design](../alike-on-every-node.md).

**Cost.** An encoding and a decoding for each computed key or row of such a type; not measured. Tuples that were misplaced stay
where they are.

**Test.** `StoredFormTest.aSetIsWalkedInItsStoredOrder`.
