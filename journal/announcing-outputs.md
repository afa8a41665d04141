# A completion announces its outputs

## The problem

A completion is saved at its job's partition, and its outputs then travel. If they were held up, the call ended as `Unknown`, a later write went straight
to their key, and they [arrived after it](bugs/unknown-completion-follows-later-write.md). The receiver knew nothing of them, so it had no reason to wait.

It is an atomic commit over several partitions, with an order against a client that can reach only the receiver. So the receiver must hear of it before it is decided, and must wait while in doubt.

## Options, all but the last on paper

| Option | Why not |
|---|---|
| Let the receiver decide, and refuse outputs that come late | It does not block, but works only for outputs on one partition. |
| Park late outputs | An ordinary outage would park sound tuples. |
| Reserve the keys, as a round does | Completions from different partitions would take turns at a hot key, two commits each. |
| Shared holds that always bar | Two completions that each hold one partition and wait at the other deadlock, unless a further round trip comes first. Every write at a hot key would wait too. |
| Announce through the channel | It costs a commit at the sender, and the chunk would count in a run's sums. |
| A standing permit between two partitions | A lost partition would stop all writes at the others. |
| **Holds that bar only once the caller can have given up** | Chosen. |

## What was built

Each copy of a call has an end on its leader's clock, and its caller does not give up before that. So the sender tells each receiver the hashes of the keys, and a *grace* of half the time left.
The receiver stores that, and answers. The completion is saved only if all answers come within 48% of that time, so every grace is over before the caller can hear `Unknown`.
Until then a hold bars nothing, so nobody queues and nothing can deadlock. After that the receiver refuses writes, removals and announcements at those keys, and clients try again.

- The sender stores nothing. A receiver asks after every hold that is 200 ms old, and a leader calls off any that it does not know, unless it is from a later term.
- "Settled" names a count of the channel's chunks. The hold goes in the entry that accepts them, so it costs no entry of its own.
- A receiver's new leader takes all stored holds as overdue.
- A completion that waits in vain for one partition is called off before its holds elsewhere are overdue. So a dead partition bars no key of a living one, unless it is the sender.
- These messages are not chunks, so no run or `await` counts them.

The client used to fail a call as soon as it knew that its leader had been deposed, for example on `close()`. That could be within the grace, so a completion with outputs now waits for its copy's end.

## Cost

A completion with outputs elsewhere takes three commits in place of two, and a fourth if its lease has under 15 s left, since that is prolonged first.
A write pays one comparison while nothing is overdue. Throughput was not measured on real processes.
