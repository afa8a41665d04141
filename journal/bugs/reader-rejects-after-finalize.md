# An idle `kafka in` has not heard of `cluster finalize`

**Open. Found** by an outside check of other fixes, by a model.

**It shows** when its next batch skips an added field. Those records go to the rejected topic.

**Cause,** by reading. `TopicToTuples.judge` takes the level from a cached map.

**Tried.** Nothing yet. It could fetch the map before it rejects a record.

**Test.** `tools/known-issues/reader-rejects-after-finalize.py`, which is expected to fail.
