# Noticing failure without heartbeats in every group

The beat and the rules of patience below have since [been replaced](a-quarter-of-a-second.md).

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

## Patience against the two seconds

Growing patience broke the goal that it sat beside: a node that had been slow a few times, and then died silently, took
up to 4 s to replace. Small heaps took 3 s always, since they beat twice a second.

| option | trouble |
|---|---|
| No growth. | 20 elections in 20 short pauses, as above. |
| A cap of 1.8 s, which rides out those pauses. | A cut-off leader must also resign and a client come round, so no margin is left. |
| A detector that fits the spread of past beats. | It is the same trade with more arithmetic: a peer that was slow is given long. |
| **A cap of 1.6 s, lifted while the listener is itself short of time.** | A node that dies silently on a machine that is starving its peers too still takes up to 4 s. |

The reason for patience was that elections add to an overload. That holds only if the nodes that would take over are
overloaded as well, and each can tell that from its own ticks. If they are well, taking over is the cure.

The slow beat now needs a cluster of more than 80 as well as a small heap. A leader that has lost its quorum resigns
after 100 ms, where it took two ticks of 200. In the simulator, with patience earned first, the slowest write over eight
phases of the beat was 1.71 s for a pause, a power cut and each direction of cut, and 69 ms for a hung disk.

Real processes then disagreed. Three clusters ran `chaos --workload flood --every 8` for 150 s, 19 faults each:

| slowest write, ms | pause | cut |
|---|---|---|
| As the simulator had passed it | 2,032 | 2,308 |
| After the two fixes below | 1,266 | 1,311 |

**A hello is not a beat.** Every slow cut was of what the leader sends. Its peers gave it up and dialled again, their
hellos got through, and the leader took those as proof that they were reachable, for another second. The simulator's
connections need both directions to open, as TCP's do, but a proxy's do not. A hello now only lets messages flow; a
peer counts again once its beat is heard.

**One stall is not an overload.** The slow pause was not traced. It fits a listener that had itself been paused 8 s
earlier, and so lifted the cap for a peer with one offence. A first offence now earns only the 1.6 s.
