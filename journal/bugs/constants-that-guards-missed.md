# Constants that the guards missed, and casts that they broke

**How it showed.** 44 small programs ran on 0.6.0 and on 0.7.0, each with three triggers.

- A constant `IntSummaryStatistics` counted on when it was handed to `forEach` as a consumer, and a constant exception collected suppressed ones. Both are now guarded.
- `(TreeSet<T>) CONSTANT.headSet(x)` had run on 0.6.0, and now failed, since the view is a proxy. A cast to `TreeSet` now gets a copy, and one to `SequencedCollection` a wider proxy.
- The rest is a known issue. To guard `get` would slow every lookup in a constant map, and would miss a map inside `Collections.unmodifiableMap`.

**Tests.** `ConstantsTest`, and the script `constant-changes-unseen` for what is left.
