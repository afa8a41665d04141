# A search for one long text in another held a partition

**Found** by the author of [the guard on long arithmetic](long-jdk-call-holds-partition.md), as what it left.

**It shows** when a rule calls `lastIndexOf` with a part of a million characters. Nothing was parked after 30 s of CPU, and writes got 503.

**Cause.** The JDK's searches take the product of both lengths at worst, and have no check of the budget inside.

**Fix.** `TextSearches` stands in for `indexOf`, `lastIndexOf`, `contains` and `replace` of strings, and the first two of `StringBuilder`. The JDK finds a long part's first 64 characters, and the rest is compared there. After too many false starts, Knuth, Morris and Pratt's method takes over. So the task finishes, which is better than parking it.

**Cost.** That method takes four bytes for each character of the part. The first fix used it for every long part, and an outside check by a model found a task of 1.1 s that was then parked. No test in the project guards that speed, since it would depend on the JIT.

**Test.** `TextSearchesTest`. Without the fix it had not ended after ten minutes, and its own timeout never fired: probably the JDK's search reaches no safepoint, so that it can stop a whole node.

**On the way.** Searches of one list for the members of another are still open. `BadRuleTest` and the known issue's script need a call that cannot be stopped, and now use that. Its first form searched a list of copies, which answers at once; the script showed that, and the test would not have.
