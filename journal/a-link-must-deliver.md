# A link is up only while it delivers

**Problem.** A link lived by its beats, which are small and travel against the data so that they never queue behind it. So they proved nothing about data. With three nodes and Meridian, a link that was wholly cut cost 1.7 s.
The same link losing only packets of over 1,500 bytes, as with a wrong MTU, stopped every run for as long as the fault lasted, while status said healthy. A client had the same gap: it chose its way to a node by a small ping.
And a node that lost a fifth of its packets kept its leads, since links were judged by the median round trip.

## Between nodes

From level 5 on, each beat says how many frames and bytes its sender has read of that connection, and whether it has stopped reading on purpose. A sender whose frames make no progress for 0.7 s treats the link as cut, and tells the other
end by the flag that silence already used. Elections and detours do the rest, unchanged. The link returns only when 64 KiB have passed on a new connection.

| Choice | Why |
|---|---|
| Count only the time in which the peer was beating | The first draft counted this node's ticks since a frame was sent. A peer that wakes from a pause beats before it reads, so every long pause would have looked like a stall. |
| Bytes count as progress, but all of a proof must pass in time | A long frame on a slow link must not cut it. A proof that trickles in suggests a lossy link. |
| That time includes a round trip, and doubles after each proof that was still arriving | At first it was a flat 0.7 s, but TCP's slow start needs three round trips for 64 KiB. Three nodes that were 320 ms apart never came back from a stall of 2 s, and at 240 ms one stayed cut off. The round trip alone would have left links of under 750 kbit/s cut. |
| A new connection for the proof | On the old one, TCP's waits have doubled many times. In 0.4.0 the stall outlasted the fault by up to 27 s. |
| The proof is a handshake frame | No group or machine has to know of it. |
| A link that fails again within a minute rests, from 0.7 s up to 30 s | Otherwise a lossy link would cost a stall at each return. |
| It does not rest if no detour leads to the node, or if a group lacks its majority without it | A poor link beats none. Consensus takes no detours, so the first condition alone is not enough. |

At level 4 a beat has no room for a count, so until `cluster finalize` this part is off.

## From a client

A client's scouts now carry a ping of 12 KiB, which the node sends back. That one change mends both the search for a way and the return to the direct one. A node that is pushing back still answers a new connection's first frame.
A 0.4.0 node refuses the request with a small reply, so only the way towards it is tested.

That left a connection which dies silently while new ones work. The scout was answered, so the client took the silence for push-back and waited 6 s. The echo now says whether the node has paused any client in the last second.
If not, the scout's connection takes over, and `DeadConnectionTest` gets its answer within a second.

A slow uplink looks the same, and replacing its connection loses what was on the way. We first estimated the link's rate from the scout's 12 KiB, and `SlowUplinkTest` failed: so few bytes say little of a rate.
The client now assumes 2 Mbit/s, and does not replace a connection again until it has carried as much as the last one lost.

## A lossy node

| How a link's round trip is judged | Longest stall in 120 s at 20% loss | At the end |
|---|--:|---|
| The median of each half second (0.4.0) | 14.0 and 13.7 s | It led two partitions in one run; status said healthy. |
| The upper quartile of each half second | 3.1 s | It had been called well again, and led two partitions. |
| The median, or the upper quartile of the last 64 beats if that is more | 4.6 s | It led nothing since the first verdict, and status named it. |

Each of the last two is one run, on a machine at a load of 50 to 70, so their stalls do not rank them. Ten beats are too few: a verdict needs three bad checkups in a row, on both links. The third was chosen because its verdict holds.
Beats that this node was itself late in reading are left out of the 64, or one long collection would look like loss for three seconds.

It was not made unfit, as a node with a hung disk is. A lossy follower delays no commit, and is still a copy.

## Measured

| Fault, with Meridian on three nodes for 30 s | 0.4.0 | Now |
|---|--:|--:|
| One link between nodes loses large packets | 15.5 and 30.8 s | 2.7 s |
| The link from a node to the service does | 31.3 and 30.9 s | 0.9 s |

`NarrowLinkTest` holds these in the simulator, with the faults left in place. All six of its cases fail without receipts and large pings. Storms draw the fault too.

## Left

- A loss of 5% is below the quartile. [Late beats](the-fault-table.md#what-worked) show it, but only after about 6 s.
- Status names a slow node, but not a cut link. Only the two nodes' logs do.
