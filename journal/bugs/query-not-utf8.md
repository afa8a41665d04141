# A query that was not UTF-8 matched other text

**Found by** an outside test of what the product assumes of its libraries, by a model, which saw it once.

**How it showed.** `take?name=%E9` consumed a tuple whose name was U+FFFD.

**Cause.** The decoders of queries and paths replace bad bytes without a word.

**Fix.** `Routes` refuses a target whose escapes are not UTF-8, for nodes and for Meridian.

**Cost.** One search for `%` in each request's target; not measured.

**Test.** `WebServerTest.aTargetThatIsNotUtf8IsRefused`.
