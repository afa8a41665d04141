# A rule with many waiting tasks locked out the writes that would free them

**Found** by an outside test of [the gate on growth](../one-gate-on-growth.md), by a model. That fix had brought it.

**It showed** on one node of 256 MiB, with 230,000 transfers that waited for money in 104 MiB of a quota of 142. The write of the funded accounts got 503 each time.
In runs it was acknowledged, and its run never began.

**Cause.** A cycle. Past the room for waiting tasks, a rule's further tasks stayed untried until older ones had fired. Those waited for a row, and the row's write
waited for the untried tasks at its key. The room is the node's, so one space's waiting tasks could do this to another's rule.

**Fix.** The index of what tasks wait on is now a cache. Each trigger has room reserved for waiting on one key. When further keys do not fit, the task that has been blocked
longest *dozes* (`Dozers`): it gives up its keys, and asks their owners for a wake on any change of their types. After one, all dozers are tried again, one trigger key at a time.
So every task is tried, a run ends only when none can fire, and `await` stays right. A write or a younger task first wakes the dozers that are due at its key.

| Tried on paper | Why not |
|---|---|
| Refuse the triggers | Rules emit triggers too, and a failover doubles a node's tasks. 0.3.0 held this load. |
| Let writes pass untried tasks, and runs end with them | A finished run would lack the effects of enabled tasks. |
| Wake all dozers at once | The oldest go first, so each firing would start the sweep again, and the youngest would starve. |
| A younger task yields until no dozer at its key is due | Changes at other keys would starve it. It yields once. |

**Cost.** While tasks doze, a change of their inputs' types costs a try of them all, with up to half of a busy partition's turns. A younger task that has yielded once can pass a dozer that
became able to fire after that, if the dozer has lost its keys again meanwhile. A task that waits on several keys takes 48 bytes more. An owner with wishes to be woken looks one more up
for each change. Dozers that name a lost partition wait for it once they are due, and hold up their keys. There is one new letter, `WakeFor`.

**Test.** `DozingTest`, and `FullPartitionTest.tasksThatWaitOnTooManyKeysAllFireAsTheirInputsCome`. That one and `FullSpaceTest.tasksThatWaitOnManyFarKeysLeaveRoomForWhatTheirOwnersStore` asserted
the stall, and now assert that there is none.

A younger trigger could pass [until 0.7.0](younger-trigger-passes-dozer.md). Its grant must come together with the input; streams of inputs at many paces did not show it.
