# No record outlives the program that made it

## The problem

A record's constructor belongs to the program, and may normalize its fields. A node that was paused during a deploy made the key `a1` of the text `a-1` with the old constructor,
and removed that row. It also answered a query about `a-0` with the price of `a0`. A partition sees only the bytes, so it cannot tell.

[An earlier fix](bugs/missed-deploy-takes-other-tuple.md) asked the control group before each HTTP template that held a record. It left out keys, removals, questions, the commands, and
Java clients, whose own records the program's constructor copies.

## What was built

Every template and question from HTTP or a command now stays text, and each attempt reads it with its own program. The client notes whether a constructor made any value of a template. If so:

| Verb | How an outdated program is noticed |
|---|---|
| Read, count, explain, query | The reply names its revision, and the call is made again, as it was before for keys. |
| Watch | A peek after its start does the same. |
| Take, lease | The request names its revision, and a later partition sends it back. It used to be sent again with the same bytes. Now it is withdrawn, and the template is read again. |
| Removal under an idempotency key | The first use of the key names the revision, as a write's does, and so does `RemoveUpTo`. At level 4 a request for the stored reply goes just before, and names it. |
| Other removals | `RemoveUpTo` names the revision. At level 4 a peek goes just before, in the removal's turn. |

Templates of plain values pay nothing, and the round trip to the control group is gone.

A removal is made again within its turn, so that no later write of the client overtakes it. If the new key lies on another partition, that order cannot be kept, and it is refused; HTTP then repeats it by itself.

A keyed removal at first named the revision only in its key's use. In the simulator, one that was held back during a deploy then removed a row that had been written after it. So did the repeat of one that had never applied,
since a repeat keeps the row key of its first attempt; that gap lasted ten minutes, and not a moment. Such a removal now goes on if the new program makes the same row key, and is refused otherwise.
Moving it to the new row key lost: every repeat would have to ask each partition that any revision since had chosen. Keyed takes had no such gap, since each of their steps reads the template anew.

## What is left

At level 4 a removal names its last revision in its id, and a leader of this release heeds that for clients of this release. A removal that needs no fence is sent again with the leader's revision.
A leader of 0.4.0 has only the check, and the check and the removal are two requests. If a whole deploy that changes the key's constructor falls between them, the removal uses the old key, as it would have a moment earlier.
It then also removes what was written at that key in that moment.

## Options that lost

- Asking the control group before every such request has the same gap at both levels, and fails while that group is down.
- An empty write that names the revision would serve as the level-4 check, but costs a commit, and a full node refuses it just when removals are needed.
- Peeking before the removal joins its partition's queue would hold up the client's writes to all other partitions while that one is down.

## Tests

`MissedDeployTest` tries each verb, and removals at both levels. `RemovalsAcrossDeploysTest` puts a whole deploy inside a keyed call.
