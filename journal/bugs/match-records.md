# A match on records in a collection threw

**Found by** an outside test of the engine, by a model.

**How it showed.** `where(Cart::items, Set.of(new Item(..)))` gave "Cannot cast Item to Item".

**Cause.** Values of generic types reached the downloaded program's codec in the caller's classes, and a case was compared with
its sealed interface by name.

**Fix.** `LookAlikes` copies lists, sets, maps, optionals and arrays part by part, and finds a sealed interface's case by its
name.

**Cost.** A copy of each such value in a match.

**Test.** `LookAlikesTest.recordsAreCopiedInsideCollectionsAndSealedInterfaces`.
