# `deploy` accepted a rule that changes a shared default row

**Found by** an outside test of the engine, by a model.

**How it showed.** A rule called `cart.orElse(EMPTY).items().add(item)`. The second user's cart held the first user's tea.

**Cause.** `HiddenState` marked a call's result as shared only if its receiver was.

**Fix.** The mark now passes through the default of `orElse`, `View.get`, `getOrDefault` and their kin, through a lambda that supplies one, through a conditional with a constant in one arm, and through the program's own methods. The last replaces two special cases for getters.

**Cost.** `deploy` refused sound rules that test first, [until it learnt of guards](copy-on-write-refused.md). Stored programs are not checked again. The refusal has since become [a check in the running task](sound-change-beside-default-refused.md).

**Test.** `SharedDefaultsTest`. Its 11 forms were all accepted before the fix.

**On the way.** Marking a value that is shared on any one path would refuse `if (c == EMPTY) c = new Cart()`, which is honest. So only a constant that is named in an arm counts. No exact check exists: whether a store ever reaches a shared object is as hard as whether the program halts.

**After a check.** A model that checked the fix found honest programs refused: a named factory for `computeIfAbsent`, a loop over `getOrDefault(key, NONE)` with an empty list, and a guarded sentinel. A factory now counts by what it returns. `Constants` knows the values in which nothing can change, and the methods that compare with a constant.

**A record around the shared list.** `cart.orElse(new Cart(user, NONE))` still escaped, since the record is the task's own. `Wrappers` now follows which final fields lead from a value to a shared object, three deep.
It reads the constructor, so one that copies its list is accepted. Marking the whole record would have refused changes to its other lists. `SharedDefaultsTest` has nine more forms to refuse, and eight to accept.
A shared list still escapes through a collection of the task's own, or a field that is not final. The task may replace it there, so a mark would refuse sound programs.
