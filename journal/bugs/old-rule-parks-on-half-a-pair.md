# A rule of an earlier release parked on half a surrogate pair

**Found by** a model that read the fix of [known-L3](known-L3.md).

**How it showed.** A rule that cuts text at a fixed length fired on 0.3.0, and stored `?` for half an emoji. After an upgrade its tuple could not be encoded. Shown by a test only.

**Cause.** The codec of every program's tuples refused such a string.

**Fix.** A jar of an earlier edition writes `?`, as its keys do. An upgrade of the nodes should not change what a deployed program does, and a parked task
stops an `inOrder()` key. JSON and clients' own records are still refused.

**Cost.** Such a program loses the half silently, until it is deployed again.

**Test.** `AlikeEverywhereTest.aRuleOfAnEarlierReleaseStillWritesHalfASurrogatePair`.
