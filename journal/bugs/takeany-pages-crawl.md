# A task that needed the ends of two long keys on another partition never fired

**Found** by an outside test of [lending in pages](far-rows.md), by a model. That fix had brought it.

**It showed** with a guarded `takeAny` over 1,000 keys of 300 small tuples, of which only the last had one that passed. 0.3.0 took 1.3 s; now it had no result after 460 s.

**Cause.** Two. The report had read that each round got only one key further. That was true, but mending it changed nothing: a task asks again only for what it touched of keys that were lent
*in part*. A key that had at last come whole was forgotten, came in part in the next round, and was missed again. Two keys of over 256 tuples were enough for an endless loop.

**Fix.** Once a task has missed rows, it notes what it touches of whole keys too (`Attempt.checkOf`). And a `takeAny` that has passed some keys asks for seven times as many whole (`Misses.keysAhead`).

**Cost.** Such a task may borrow keys that it turns out not to need, up to the 40 MiB of a grant.

**Test.** `LargeKeysTest.aTaskThatNeedsTheEndsOfTwoLongKeysFires` and `aTakeAnyOverManyLongKeysTakesFewRounds`.
