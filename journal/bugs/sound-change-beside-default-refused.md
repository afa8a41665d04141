# `deploy` refused sound rules that have a constant default

**Found by** an outside check of [the fix for shared defaults](shared-default-keeps-state.md), by a model.

**How it showed.** A rule used `EMPTY` only for triggers that change nothing. `deploy` refused it, and 0.5.0 had accepted it.

**Cause.** `HiddenState` refused each change of a value that might be the default, unless it [recognized a guard](copy-on-write-refused.md). No list of guards is complete.

**Fix.** `deploy` refuses only a change of what is certainly shared. The other places are `Doubts`, and the node's copy of the program asks `SharedObjects` at each.
That class knows, by identity, what the static fields and the rules' lambdas held when `define` ended. A store into such an object throws. A call is made on a copy, and throws if it changed the copy, so `remove` on an empty default passes.
`Guards` and the exceptions for methods that compare or copy a constant are gone. So a faulty rule behind such a test no longer leaks data either.

**Cost.** A faulty rule fails in its task, with file and line, and not in `deploy`. Each doubted change costs a lookup in a hash table; that was not measured. Meridian has none.
`deploy` marks a jar with doubts in its manifest, and reads each program four times, not three.

**On the way.** The first version searched every program as it loaded. That added 0.6 to 11 s to a load of Meridian on a crowded machine, so only marked jars are searched.
Giving each task a copy of the constant was considered. It would copy lookup tables too, and would break `cart == EMPTY` unless every read of the field went through the task.

**Left.** Where the search loses track of a shared object, nothing is checked: see `default-in-own-map-keeps-state` and `stream-hides-shared-state`.

**Test.** `SharedDefaultsTest` now runs each rule twice with its row missing, and the second task looks for what the first has left.
