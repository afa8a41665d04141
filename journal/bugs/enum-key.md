# A key from an enum's hash passed the check

**Found by** an outside test of the engine, by a model.

**How it showed.** A table keyed by `Objects.hash(sku, region)` had a row for the same key on each node.

**Cause.** The check compared the keys of made-up tuples. The constructor refused them all, and no keys equalled no keys.

**Fix.** `IdentityHashes` reads the code that key and row functions reach, and refuses the hash of an enum, an array or a plain
object, also inside a record or a collection. See [the design](../alike-on-every-node.md).

**Cost.** A little time in a deploy; not measured.

**Test.** `AlikeEverywhereTest.anIdentityHashIsRefusedInAKeyOrARow`, with `hashesOfValuesMayBeKeys` against false alarms.
