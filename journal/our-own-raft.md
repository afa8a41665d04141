# Writing our own Raft

## Problem

Every partition is a replicated group. A node holds from a few to a few hundred, a thousand nodes
must fit on one machine at about 110 MB each, a lone tuple's hop is one commit, and the whole must
run in a seeded simulator. Owning consensus means owning its bugs, so libraries came first.

## Options

Three JVMs on loopback with real fsync, on 8 EPYC cores; the range of three runs, at 64 groups.
Latency is one 1 KB entry at a time. The bare loop has no elections or recovery: it is a floor.

| | idle MB | threads | idle CPU, % of a core | commit p50, ms | 1,000 entries/s |
|---|--:|--:|--:|--:|--:|
| A bare event loop and one log | 40 | 14 | 0.02-0.04 | 0.55-0.88 | 312-355 |
| MicroRaft 0.9, on that loop and log | 51 | 14 | 0.47-0.64 | 0.51-0.73 | 177-267 |
| SOFAJRaft 1.4.1 | 236-239 | 679-696 | 12-17 | 1.48-1.90 | 52-67 |
| Ratis 3.3.0, Netty | 155-158 | 363-364 | 12-13 | 1.70-1.77 | 12-17 |

Ratis and SOFAJRaft start threads for each group and read real clocks, so they miss the footprint
and the simulator by design. MicroRaft fits both, but has one request in flight per follower, keeps
its log and snapshots on the heap, and never refilled a follower whose log had gone backwards. Its
transport, log, snapshots and recovery would have been ours anyway. None of them can tell an old
disk from a plain restart, and [that rule](the-restart-rule.md) reaches into every count of a
quorum.

## What was built

A core with no I/O, in which events only change state and one `flush` at the end of the loop's turn
sends what is due. There is no linger timer: a batch is whatever arrived during the last turn.

Measured with a machine that does nothing but propose an entry and pass a token to the next group;
three processes with real fsync, on a 32-core machine that was busy with other work:

| | |
|---|---|
| One token, 64-byte entries | 0.51-0.55 ms a hop: a commit and a message |
| 1,000 tokens in 12 groups, an entry each | 0.58-0.98 million entries a second |
| 8 MB entries, log in memory-backed files | 660-940 MB/s on each node, once warm |

Under saturated relay the loop thread takes 6% of a node's CPU, and consensus itself about 1%.

## Wrong guesses

Large entries first ran at 600 MB/s and fell to 110 within three seconds, which looked like a fault
in flow control. It was two other things. The disk allows about 400 MB/s in all after a burst, as
`dd` showed, and three replicas share it. And on memory-backed files the rate still fell, to nothing
for one second, until the heap had stopped growing; after that it was back at 900.

Moves were first meant to be single steps that the control group would call one by one. That needs a
driver that survives the death of either leader. Putting the target in the group's own log made the
driver about a hundred lines, with no state.
