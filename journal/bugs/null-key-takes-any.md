# `Match.at(null)` matched every key

**Found by** an outside test of the clients' open leads, by a model.

**How it showed.** A take at a null key, as from a failed lookup, consumed the tuples of two other keys.

**Cause.** Inside a `Match`, null means that no key was given.

**Fix.** `at` throws `NullPointerException`.

**Cost.** None.

**Test.** `HandoversTest.aNullKeyIsNotEveryKey`.
