# A search for one long text in another held a partition

**Found** by the author of [the guard on long arithmetic](long-jdk-call-holds-partition.md), as what it left.

**It shows** when a rule calls `lastIndexOf` with a part of a million characters. Nothing was parked after 30 s of CPU, and writes got 503.

**Cause.** The JDK's searches take the product of both lengths at worst, and have no check of the budget inside.

**Fix.** `TextSearches` stands in for `indexOf`, `lastIndexOf`, `contains` and `replace` of strings, and the first two of `StringBuilder`. A part of over 64 characters is found by Knuth, Morris and Pratt's method, so the task finishes, which is better than parking it.

**Cost.** A long part takes four bytes a character while it is searched for, and loses the JDK's vector instructions. Not measured.

**Test.** `TextSearchesTest`. Without the fix it had not ended after ten minutes, and its own timeout never fired: probably the JDK's search reaches no safepoint, so that it can stop a whole node.

**On the way.** Searches of one list for the members of another are still open. `BadRuleTest` and the known issue's script need a call that cannot be stopped, and now use that. Its first form searched a list of copies, which answers at once; the script showed that, and the test would not have.
