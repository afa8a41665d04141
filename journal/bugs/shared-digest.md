# A shared `MessageDigest` gave wrong hashes

**Found by** an outside test of the engine, by a model.

**How it showed.** 1,936 of 30,000 stored hashes were wrong, as a node's partitions raced on a static digest.

**Cause.** Changes were known by a list of method names, which lacked `digest`.

**Fix.** For digests, matchers, generators, buffers and iterators, `Mutators` lists the methods that *read*, and all others
change. `HiddenState` also follows loops over shared collections, `getOrDefault`, static getters, methods inherited from the JDK,
and arrays that a method fills. See [the design](../alike-on-every-node.md).

**Cost.** A program with such state still loads, and is refused at its next deploy.

**Test.** `PurityTest.hiddenStateIsRefused`.
