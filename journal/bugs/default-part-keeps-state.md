# A part of a constant default leaked between rows

**Found by** an outside check of [the check in the running task](sound-change-beside-default-refused.md), by a model. Before that change `deploy` refused these programs. 0.5.0 leaks too.

**How it showed.** A default held a map with an empty list. A rule did `slot.orElse(EMPTY).shelves().computeIfAbsent("food", ...).add(item)`, and the second user's cart held the first user's tea. `compute`, `merge`, `replaceAll`, a map of arrays and `setValue` on an `EnumMap`'s entry leaked too. A `put` of an equal list was lost.

**Cause.** A call that may change a default is tried on a copy. The copy was shallow, so the call gave the default's own inner objects to its caller or its lambda, and the comparison afterwards used `equals`. An `EnumMap` makes new entries for each iterator, so they were not known to be shared. The tests' collections held only numbers.

**Fix.** A call that may give out an element fails before it runs, unless nothing in the default's elements can change. The comparison is by identity, except for strings, numbers and the like. The iterators and entries of a shared `EnumMap` or `IdentityHashMap` count as shared.

**Considered.** A deep copy would let more calls through, but a later change to the part that they return would be lost.

**Cost.** A task is parked if it calls `computeIfAbsent`, `putIfAbsent`, `removeIf`, `sort` or the like on a default that holds changeable parts, even if it would change nothing. A map's entries count as changeable. Each such call on a default walks its elements; not measured.
A later check, by a model, found that a loop over a constant `EnumMap` takes about 15 times as long. Both costs are open bugs: `pruned-default-is-parked` and `constant-enum-map-slows-rule`.

**Left.** A part that a task reaches through a collection of its own, such as a shallow copy, is the known issue `default-in-own-map-keeps-state`. One that it reaches through `forEach`, `Iterator.remove` or `firstEntry` is `for-each-hides-shared-state`. These leaked before the check in the running task too. Checking every change in such programs would end them, but would slow each array store; that was not tried.

**Test.** `SharedDefaultsTest.aChangeToAPartFailsUnlessItIsTheTasksOwn`: all 17 cases failed without the fix. `aRuleThatSparesThePartsRuns` has calls that must still run.
