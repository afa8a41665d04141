# Constants that the guards missed, and casts that they broke

**How it showed.** 44 small programs ran on 0.6.0 and on 0.7.0, each with three triggers.

- A constant `IntSummaryStatistics` counted on when it was handed to `forEach` as a consumer, and a constant exception collected suppressed ones. Both are now guarded.
- `(TreeSet<T>) CONSTANT.headSet(x)` had run on 0.6.0, and now failed, since the view is a proxy. A cast to `TreeSet` now gets a copy, and one to `SequencedCollection` a wider proxy.
- `get` changes a `LinkedHashMap` in access order. To guard it would slow every lookup in a constant map, and would miss a map inside `Collections.unmodifiableMap`. No method tells a map's order,
  so `deploy` reads the first key of each constant map in a throwaway copy of the program, and refuses if the key has moved. Such a constant has no use, since `put` is refused anyway.
- A class with one method near 64 KiB lost the guards of all its long methods. Those are nearly always tables, so the stores that fill a literal now need no guard, and guards are the last checks to be dropped.
  If they still do not fit, `deploy` refuses. In both cases a stored program loads as before.
- A reference to a constructor, as in `BigInteger::new`, was not turned into a guarded lambda as other references are.
- `%h` asked the object itself for its hash. Wrapping the value would have broken `%t` and `%d` on the same one, so the hash is a further argument, and every specifier gets an index.

**Tests.** `ConstantsTest` and `IdentitiesTest`.
