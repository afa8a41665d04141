# A key that walked a hashed copy of a map was accepted

**Found by** a model that read [the last fix](key-from-hashset-order.md), and then shown on real processes.

**How it showed.** A table was keyed by `new HashMap<>(plan.days()).toString()`, with `DayOfWeek` keys. One row, written three times with restarts
between, became three.

**Cause.** `HashOrders` searches by declared types, and no such search is complete.

**Fix.** The order no longer varies. Wherever a program makes or extends a `HashMap` or `HashSet`, also through a collector, it gets a `SteadyMap` or `SteadySet`.
`Hashes` looks at each key as it comes. While the JDK's order is sure to be the same everywhere, it stays. Otherwise the entries move to a linked table.
The collectors of concurrent maps have no stand-in, and `deploy` refuses them.

Enums are not the only cause. In a crowded bucket the JDK sorts keys that share a hash code by their identity, so twelve records of two ints had
many orders within one process. Such a tie also moves the entries.

Linked tables throughout would be far shorter, but would move the stored keys of a program that walks a set of strings, and part the nodes from clients
with their own copy of it. Trying keys under other hashes depends on made-up tuples, which a constructor may refuse.

**Cost.** A key that is no string, `Integer`, `Long`, `Character` or `Double` is looked up twice as it is stored. So past 256 of them a table is linked unjudged, at 8 bytes an entry.

**What is left.** A client's own copy is not rewritten, so `HashOrders` still refuses what it finds. Where it misses, that client's write is refused if it goes to the wrong partition.
Programs of 0.3.0 and earlier load as they did. A few sets that the JDK hands out, such as `Currency.getAvailableCurrencies()`, keep their own order.

**Test.** `AlikeEverywhereTest.hashedKeysWithoutASteadyHashKeepTheOrderOfArrival` and `recordsThatShareAHashCodeKeepTheOrderOfArrivalToo`. `SteadyMapTest` compares the stand-ins with the JDK's.
