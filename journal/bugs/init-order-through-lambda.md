# An initializer read a constant too early through a lambda

**Found by** a test of this round's fixes on real processes, by a model.

**How it showed.** One class filled a list by a stream that read another's constant, and that class copied the list. Plain Java gave
the list; the rule committed `null`.

**Cause.** The fix of [init-order](init-order.md) took every lambda to be kept for later.

**Fix.** `Initializers` prefers a beginning that is safe even if all lambdas run where they are made. Failing that, it takes one that is
safe if those of streams and collections do, and then one that is safe if none does.

Following only the lambdas that go straight to a stream would miss a collector's, and one given to the program's own method.

**Cost.** Up to four walks for each beginning in place of one; not measured.

**Test.** Four cases of `AlikeEverywhereTest.plainJavaComputesOnOneThread`.
