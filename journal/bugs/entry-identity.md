# An entry of a rule's own map was never `==` to itself

- **Found by** a test of this round's fixes on real processes, by a model that had not written them. No release had it.
- **It showed** with a rule that found the highest bid among a `HashMap`'s entries, and refunded each entry `!=` that one. The winner was refunded too.
- **Cause.** The first fix of [map-of-256](map-of-256.md) wrapped each entry anew as a loop reached it. No contract promises one object, but the JDK has always given that.
- **Fix.** The JDK's own entries are handed out again, and a table that replaces the JDK's keeps them.
- **Cost.** None for a map that never moves.
- **Test.** `SteadyMapTest.anEntryIsOneObjectForAsLongAsItsKeyStays` failed without the fix. The random comparison with the JDK's map walks entries, so it covers the new table.
