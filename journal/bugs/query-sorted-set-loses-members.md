# A query's sorted set lost members on the way to the caller

**Found by** a test of the core and of the last fixes, by a model.

**How it showed.** A query returned three records in a `TreeSet` whose comparator looked up their scores in a map. The caller got one.

**Cause.** The copy in the caller's classes asked the program's comparator about fresh copies of the members. Records with arrays equal no copy, so all had one score. That was a regression of the fix that kept comparators.

**Fix.** The members keep the ranks that they had, and the comparator is asked only about other values.

**Cost.** An identity map beside each such answer.

**Test.** `QueryAnswersTest`, which failed before the fix.
