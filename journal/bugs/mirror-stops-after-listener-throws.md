# A mirror went stale without a word

**Found by** an outside test of the clients, by a model.

**How it showed.** A `beforeEachView` listener threw once. From then on `latest()` gave the old rows, and `fresh()` timed out.

**Cause.** `Futures.when` dropped what its handler of success threw, so the mirror's step never ended.

**Fix.** `Futures.when` hands that to its handler of failure, for every loop in the client. The mirror then ends, and says why. It
does not go on, since the listener was promised each view before anybody else.

**Cost.** None.

**Test.** `FollowersTest.aMirrorWhoseListenerThrowsEndsWithTheCause`.
