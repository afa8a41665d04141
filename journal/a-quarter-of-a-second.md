# Noticing a silent node in a quarter of a second

## Problem

A run needs every partition, so a machine that falls silent stops all updates until its partitions have new leaders. With five beats
of 200 ms, that made updates 1.5 to 1.8 s stale and acknowledgements 1.1 to 1.5 s late. Shortening the beat alone leaves three
other waits: a voter's, a client's and the coordinator's. And it must not turn a collector's pause into an election.

## Decision

**Nodes that share a group beat every 50 ms,** and other links every 200 ms. Each beat promises when the next will come, so the two
ends need not agree. Only heaps under 128 MB in a cluster of more than 80 keep 500 ms. Before, every large cluster beat once a second
on most links, which is how long a dead relay went unnoticed.

**Patience follows lateness.** A peer is given twice as long as its latest beat of the last minute was late. A single stall of over
0.4 s counts for nothing, or one failure would make the next slow. This replaces [patience by offences](liveness-by-pairs-of-nodes.md),
whose first step came only after an election.

**A voter remembers the trial that it refused.** Two survivors give a leader up as much as a beat apart. The first was refused by the
second, and could wait 100 to 200 ms to try again. The second now answers again as soon as it has lost the leader itself.

**A beat can say "I do not hear you".** Closing the connection used to tell a leader that was cut off in one direction. At 250 ms a false
alarm must not cost a TLS handshake, so the connection stays for 3 s and the beat carries the news.

**Clients ask who succeeds.** Sending every open call to the followers after 200 ms would multiply the load on a node that is only
pushing back. A client asks one small question for each group, which the replicas hold until they know. A new leader's first report
makes its parent probe it again.

## Result

Twelve virtual machines of 4 cores with TLS, two services and a driver of 8, 10 million edges, `meridian bench --rate 40000 --timeline`.
Three nodes in turn, the coordinator among them, got `SIGSTOP` for 5 s. Each figure is the p99 of the worst second, in milliseconds.

| | Freshness | Acknowledgement | Worst acknowledgement |
|---|---|---|--:|
| Before (ccaf009c) | 1,524, 1,810, 1,819 | 1,090, 1,204, 1,491 | 1,507 |
| After, in fixed triples | 663, 733, 639 | 319, 325, 333 | 344 |
| After, with [wider placement](two-machines-lost.md) | 675, 737, 536 | 344, 360, 294 | 369 |

No request failed, and none of 708 checked answers was wrong. The two runs had 14 and 13 elections, for three nodes that led about four
partitions each, and the control group. Four minutes at that load without a pause had none.

**An hour had none either,** on four machines of 2 cores with 12.6 million edges, at 40,000 updates and 50,000 lookups a second, on a build from the time of [doors](doors.md).
Two of the nodes did lose each other six times, for up to half a second, which was not traced. The driver ran out of its 4 GB after the last second,
so that run has no delays and no checked answers. [A thousand nodes](small-machines.md#1000-nodes) were run later too.

Six nodes on one machine of 8 cores had a worst freshness of 799 and a worst acknowledgement of 334 at 15,000 updates a second. At 40,000
that machine is overloaded with or without a pause (freshness p50 of a second); the worst acknowledgement was 651 against 1,352
before. In both runs there was one election before any pause. In the one that was traced, a cold node missed its beats while the graph was loaded.

Later, on eight nodes (0b547abb), three pauses gave 688, 507 and 524 for freshness, and 313, 340 and 325 for acknowledgements, of which the worst took 455.
Six nodes on one machine of 8 cores, with the service and driver elsewhere, had a worst freshness of 647 and a worst acknowledgement of 481 through three pauses. All 144 checked answers were exact.

Links between nodes that share no group have since been [slowed in meshes of 15 to 80 nodes](small-machines.md).

In the simulator, the slowest run after 3 of 100 nodes die at once takes 0.9 s, where it took over 1 s. That is one history:
unrelated changes move it between 0.8 and 1.2 s. Asking silent channels again sooner, and calling a beat overdue sooner, gained nothing.

On three nodes that share 8 cores, the medians of six alternating runs before and after were 4.0 and 3.9 million tasks a second for relay,
64,000 and 65,000 transfers for bank, and 1,050 and 1,020 hops for a lone token. Single runs of one build differ by 40% and more.

## Wrong guess

A node's own lateness at first made it patient with every peer, since an overloaded machine delays all its nodes. But a node that had
just restarted then took 550 ms to give up a leader elsewhere. It now counts only for peers with the same host label.

## Finding a leader, three times

`client/Router`, `host/NodeCalls` and `cluster/Probe` were to become one. They share little more than following a redirect. The first
must know whether a change may have applied, the second asks its own replica and goes by detours, and the third asks each node once
and takes silence for an answer. They stay apart.
