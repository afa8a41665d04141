# Noticing failure without heartbeats in every group

## Problem

Writes must resume within 2 s of a node's death, yet a JVM that is starved for a moment must not set
off elections that add to the load. And a heartbeat in every group costs too much: the lightest
library measured used 0.5-0.6% of a core for 64 idle groups at one beat a second, and a thousand
nodes share 32 cores.

## Decision

Liveness belongs to a pair of nodes. A follower has no timer; the node tells it when its leader's
link is lost. A leader ticks only while a reachable follower owes it an answer. In the simulator, a
minute at rest takes 10,800-11,400 events with one group and 10,800-12,000 with 101.

Silence is safe only if every loss of a message is reported. It is not enough to report closed
connections: the storms found an answer, and then a snapshot's stream, left to time out because one
side had dropped messages while it thought the other down, and the other had seen nothing close. A
node now says so when it reconnects. As a net under that, each node has one of its groups a second
exchange a word.

**Beats travel backwards.** Each node sends on a connection that it opened, and beats come back along
that same connection, which carries nothing else. They never wait behind an entry of many megabytes,
a node can stop reading to push back without looking dead, and a cut in either direction stops them.
Fragmenting large frames would have cost a copy, and a second connection twice the sockets.

**Silence is counted in the listener's own ticks.** With a clock, every node of a machine that stalls
for ten seconds would blame every other. Counted in ticks, such a stall causes no election.

**Patience grows.** A peer that is back within a second of being given up, and says that its own
ticks were late, gets another second next time, up to four. At first coming back was enough, and a
link that kept failing then stretched failover past 2 s for no reason. In the simulator, pausing whichever node leads for 1.5 s,
twenty times, caused 20 elections with a fixed timeout and 3 or 4 with this. The price is that a
machine that loses power just after such a spell takes longer than 2 s to replace. A killed process
does not, since its connections close.

**Voters stand in order,** 40 ms apart, and trials that cross yield to the earlier voter. Both
survivors learn of a closed connection in the same instant, so a random timeout would have to be long
to keep them apart.

**Calls wait at the replica** during an election, and are redirected when it ends. A client that
polls would add its own backoff to every failover.

## Result

Three processes, 12 partitions, 8 clients writing without pause, on a busy machine. The slowest write
as each of the three nodes failed in turn:

| | slowest write, ms |
|---|---|
| No fault | 14, 25 |
| `kill -9` | 58, 37, 52 |
| Restart, with leadership handed back | 114, 123, 125 |
| `SIGSTOP` | 995, 1,266, 1,222 |
