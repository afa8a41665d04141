# Tasks that wait on many keys ended one leader after another

**Found** by the project's own review, and shown by an outside test under stress, by a model.

**It showed** with 20,000 triggers that each waited on `takeAny` of 500 keys. The account showed 9 MB.

**Cause.** A blocked task was charged 350 bytes, and held 240 for each key.

**Fix.** A key now takes half as much, and is charged. Without room, the rule's further tasks wait untried, and the space says so; see [the design](../one-gate-on-growth.md). With six partitions the first version still left 344 of 384 MB live, since owners store a row for each key that is waited on. Such a key is now charged for that in advance. And with the free room clamped at 0, the 50 bytes that a task gave back as its round ended let in the next, without end.

**Cost.** On nodes of 384 MB about 2,500 such tasks wait for their inputs at a time. The others [doze](overflow-locks-out-inputs.md).

**Test.** `AccountAgainstHeapTest.triggersThatAreWrittenWhileTheirRuleWorks`, and `FullPartitionTest.tasksThatWaitOnTooManyKeysAllFireAsTheirInputsCome`.
