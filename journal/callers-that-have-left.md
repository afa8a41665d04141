# Callers that have left

Six bugs had one shape: a caller gave up, went on elsewhere, and its old change then undid the new one. A server noticed a hang-up only in the cases that somebody had listed,
and only writes and removals obeyed it. The list lacked [short pauses](bugs/short-pause-revives-write.md), [the queue of connections](bugs/queued-connection-revives-write.md),
[busy threads](bugs/slow-constructor-revives-changes.md), [deep pipelines](bugs/deep-pipeline-hides-hang-up.md), [discards](bugs/abandoned-discard-outlives-timeout.md) and
[completions](bugs/interrupted-complete-applies-later.md).

**The rule now.** A copy of a change is sent only if its caller was seen in the last quarter of a second, or is known to have closed within 0.1 s of sending.
It asks for evidence that the caller is there, so a new cause of delay needs no new code.

## The evidence

- `Rounds` notes when a thread last went round all its sockets. `Inbox` turns that into the time at which one socket was last empty. A new connection inherits the time of its port's queue.
- `Presence` gives each request one of three states: wanted, given up, or in doubt. A change in doubt neither starts nor sends another copy. The thread's next round settles it.
- In the client, every kind of change asks before each copy. Only what cleans up goes on: giving tuples back, ending a deploy's hold, and finishing a drop whose space is retired.

## What was rejected

| Option | Why not |
|---|---|
| Obey every hang-up | A client may send and close on purpose, and the manual allows it. |
| Count pauses from 0.1 s | It mends one cause of four. |
| Treat doubt as giving up, as the old check did after a pause | With so low a threshold, any busy server would fail the writes of callers that still wait. That check also blocked the client's thread. |
| Refuse any change whose socket was not empty for 8 s | A busy port's queue may never be empty, though each connection waits only briefly. So the 503 stays tied to real pauses. |
| Refuse the 257th pipelined request | Bulk writers rely on being slowed down. While replies flow, a closed socket answers them with a reset, so the server reads on only behind a request that waits. |

## Traps

- A short read shows that no bytes are left, but not that no hang-up is. Only a round that finds nothing shows that.
- A socket that was full hides more at the client's end, and the hang-up comes last. Those bytes arrive looking fresh, so they keep the backlog's date, and a change waits for 0.1 s of silence, or 1 s at most.
- A selector reports a limited number of sockets at once, so under load one round proves nothing about the others.
- A thread that sleeps cannot tell silence from SIGSTOP, so it wakes every 25 ms while it has sockets.

## Costs and limits

- Each request takes a few uncontended locks and readings of the clock. A change that was read over 0.25 s late waits 25 ms more.
- A caller that sends and closes loses its change if the server is over 0.25 s late, where that took a second before. The two kinds of caller leave the same bytes.
- A pipeline that is longer than the server has room for [gets 429](bugs/short-stall-refuses-bulk-pipeline.md) if one of its requests waits for over a second.
- Writes to one partition share a request, so one whose caller is in doubt holds up the others from that node.
- A hang-up that a proxy or a slow link still holds cannot be seen. Nor can a close of only the sending side, behind a deep pipeline whose replies still flow.
