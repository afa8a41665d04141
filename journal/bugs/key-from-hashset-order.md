# A key that walked a HashSet of enums was accepted

**Found by** a test of this round's fixes on real processes, by a model.

**How it showed.** A table was keyed by `days.stream().collect(toSet()).toString()`. One row, written three times with restarts
between, became three.

**Cause.** `IdentityHashes` saw only calls of `hashCode`, and the two trial loads share the JDK's enums.

**Fix.** `HashOrders` follows each hashed set or map from the place that makes it, through views, streams, calls and fields. If it has
such keys and its order is used in a key or a row, `deploy` refuses the program. Its size, its members and a sorted copy are fine.
Both refusals now name the tuple's type.

A fixed order alone would not do: a client with its own copy of the program computes keys with the JDK's.

**Cost.** A loop over such a set is refused in a key even if it only adds up. The search goes by declared types, and misses a hashed
copy of a map, and a field that is filled after it is set; [a fixed order](key-from-copied-map.md) covers those on the nodes. Its time in a deploy was not measured.

**Test.** `AlikeEverywhereTest.aKeyMayNotFollowTheOrderOfHashedEnums`, with `aKeyMayUseHashedEnumsWithoutTheirOrder` against false alarms.
