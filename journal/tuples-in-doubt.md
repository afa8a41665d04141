# Tuples in doubt

## Problem

A partition cannot tell a taker that got its tuple and died from one that never got it. Up to 0.6.0 it [guessed "kept"](handing-over.md) and let a timer delete the last copy:
after an hour without an idempotency key, and after eleven minutes with one. Five known issues came from that guess. A taker died in mid-take, a node died while it took for HTTP callers,
a cancelled take was cut off for over an hour, a keyed take's JSON outgrew its node, and a dead taker's row held up a deploy for that hour.

The guess cannot be made right, but it need not be made. The invariant is now: **a taken tuple is confirmed, back in the space, or listed.**

## Design

| Part | How |
|---|---|
| Without a key | The reply is pinned while its handover is open. At a lapse its tuples, less those that went back, become rows of `DoubtList`, and a stub replaces the reply. |
| With a key | The take stores a small row (`UnconfirmedTakes`), and the client sends `Confirm` once its caller has the tuples. After 3 s without it, the tuples are copied from the reply to the list. |
| Over HTTP | A socket accepts megabytes for a dead caller, so the node confirms only what TCP has acknowledged (`web/Acknowledgement`). After 0.3 s it lets the handover lapse, so a slow reader holds nothing up. |
| A late word of the taker | It acts only on what is still listed, so it needs no receipts and no limit in time. |
| An operator's return | A late return, as before. It also takes the tuple out of the stored reply, so a taker that asks again does not get it too. |
| Deploys | They ignore the list. A tuple is placed when it goes back. If its key has changed, the client stores it at the new partition, under an id that follows from the tuple's, and only then has it struck off. |
| Backups | They have the list. A handover that lapses after its version was left is logged among the late chunks. In runs, a late return stays listed until its run admits it, and a confirmation starts a run, or a backup of an idle space would list the tuple. |

A row that was written or removed since its take never goes back, since that would undo a confirmed change. It used to vanish at a late return, and now stays listed.

## Options, weighed on paper

| Option | Verdict |
|---|---|
| Return the tuple after a time, as a lease does | It is consumed twice if only the confirmation was lost. |
| List lapsed takes among the parked tasks | "Retry all" and `failed_tasks` would need exceptions, and a table's row cannot be parked. |
| Keep the pinned reply as the list | A backup needs single tuples, to place them in another count of partitions and to send large ones in pieces. |
| Give keyed takes a handover too | A slow reader would hold up snapshots and runs, which a key has never done. |
| Copy a keyed take's tuples at once | It doubles what every such take logs. |
| Read `/proc/net/tcp` for acknowledgements | Each look lists all sockets, and a closed one is gone from it. A second descriptor needs a JVM flag, but costs two system calls a look. |
| Take an early reset for arrival, since a client that closes TLS with its last words unread resets in place of acknowledging | It [lost tuples](bugs/reset-passes-for-arrival.md). Those words now wait for the acknowledgement. |
| Leave keyed takes out | A worker that dies does not know its key any more, so the timer would still delete tuples. |

## Cost

A take without a key stores and removes one more small row, in entries that it had anyway. A keyed take has one more commit, after its reply. Meridian takes nothing.
Tuples in doubt take the room that they took before, and about 60 bytes more, until someone settles them.
A program that exits without `close()` would have left its last take in doubt, so the client has a shutdown hook that waits for confirmations.

The cost was measured only on a machine at a load of 80 to 105, so these show sizes at best. Three nodes served 64 takers of single tuples, in three pairs of runs:

| | 0.6.0 | With this |
|---|---|---|
| Takes a second, without a key | 21,800, 16,900, 8,000 | 17,500, 15,800, 3,900 |
| With a key | 14,700, 7,400, 6,800 | 10,700, 6,900, 3,300 |
| One HTTP client's write and take, in ms | 8.9, 14.1, 13.7 | 9.9, 15.6, 15.2 |

It was slower in every pair, by 6% to 51%. An HTTP caller that stays connected and idle acknowledges up to 40 ms late, and its take holds its key and snapshots for that long.

A backup that begins while keyed takes are under way lists those. [Late returns](late-returns.md) has what changed after 0.7.0.

## Tests

`TuplesInDoubtTest` and `LateReturnsAcrossDeploysTest` script the cases. In the simulator's storms a third of the random workloads have takers that vanish and an operator who returns some of their tuples (`VanishingTakers`).
The checker of promise 1 accepts a missing tuple only if its taker vanished and it is listed. With the listing of keyed takes and the late log taken out, 4 of the first 49 seeds failed. With them, 1,200 passed.
