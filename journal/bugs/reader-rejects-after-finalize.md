# An idle `kafka in` had not heard of `cluster finalize`

**Found** by an outside check of other fixes, by a model.

**It shows** when its next batch for a table skips an added field. Those records went to the rejected topic.

**Cause.** `TopicToTuples.judge` took the level from a cached map, which only a call refreshes.

**Fix.** Below the newest level it fetches the map before it rejects a record, and judges again if the level has risen.

**Cost.** Until `cluster finalize`, one more call for each batch with a bad record.

**Test.** `tools/kafka/run.py --mishaps finalize`. Its first version wrote to a bag, which has no stored fields to lose, and so passed without the fix.
