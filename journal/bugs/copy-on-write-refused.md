# `deploy` refused a record that copies on write

**Found by** an outside check of [the fix for shared defaults](shared-default-keeps-state.md), by a model. Its program was not kept, so the test has such programs written anew.

**How it showed.** A record held a constant list and a flag, and changed the list only if the flag said that it was a copy. `deploy` refused it. So it did `if (slot.exists()) cart.items().add(item)` after `orElse(EMPTY)`.

**Cause.** `HiddenState` reported every change of a value that might be the default, whatever test stood before it.

**Fix.** It now reads the tasks twice. The first reading knows only values that are certainly shared, and no test excuses a change of those.
The second follows defaults and the records around them, and passes over code behind a test that may tell a default from the task's own object. `Guards` finds those: a test of the value or its parts, of the row's presence or of a boolean parameter, and a handler for `UnsupportedOperationException`.
A search, a bound other than zero, or a test of the trigger alone is no guard.

**On the way.** Of 26 further sound programs, 11 were refused before and 5 still were, such as `toChange ? new ArrayList<>(ITEMS) : ITEMS`. A method that copies a constant by name now counts as guarded, like one that compares with it.

**A gap in the fix.** Another outside check, by a model, found `if (row.exists()) row.set(poll.counted())` still refused. A constructor or a method that returns a value is also read for its result, and that reading reported its changes. The guard now goes along with the call's arguments.

**Considered.** Refusing only changes that happen on every path is simpler, and would accept `if (order.count() > 0) cart.items().add(item)` again.

**Cost.** A faulty rule whose change stands behind such a test passes, as in 0.5.0. A sound one that relies on a test of something else is still refused. One more reading in each deploy; not measured.

**Test.** `SharedDefaultsTest`: 17 guarded forms that were all refused before, three that copy, and 14 that must stay refused.

**Since then,** [a check in the running task](sound-change-beside-default-refused.md) has replaced `Guards`.
