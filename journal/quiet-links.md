# Quiet links

## The problem

On [1,000 nodes](a-thousand-nodes-at-full-load.md#the-table) the loops took 34 cores, mostly for beats, and all real work took 10. A later run on 16 shared machines showed what that costs.
With no traffic, each machine of 20 nodes made 50,000 context switches and 25,000 TCP segments a second, its tunnel's included. An empty machine lost 1% of its time to its host, and one with idle nodes up to 55%.

These are the frames that a node sends each second, among 256 simulated nodes with 64 partitions of the tests' `Pyramid`. Each has 30 links to its row and column, where one of 1,000 has 62.

| | 0.7.0 | Quiet links | And fewer prompt beats |
|---|--:|--:|--:|
| Beats to partners | 31 | 31 | 23 |
| Prompt beats to its parent in the map's tree | 20 | 0 | 0 |
| Other beats | 80 | 14 | 12 |
| All else | 5 | 5 | 5 |
| **Idle** | **137** | **50** | **40** |
| **At four runs a second** | **163** | **75** | **65** |

The other beats used to grow with the grid, to 155 at 1,000 nodes, and now do not. That size was not counted: two simulations of it had not ended after ten minutes.

A node beat promptly to its parent because it has a call waiting there. That was the wrong way round, since a caller needs the other's beats.

## Idle links

[Slower idle beats](a-thousand-nodes-under-churn.md#beats-are-most-of-the-packets) had been tried, and stopped at 400 ms. Until a node has missed a dead relay's beat it sends posts there, and each stage of a run may lose one on another link.

| Option | Verdict |
|---|---|
| Close idle links | A new leader would wait for handshakes again. |
| Beat only after a frame | Every first use of a dead relay loses a post, for the 15 s until the map says that it is down. |
| Two neighbours watch each node, and tell its row and column | Neighbours may share its machine, and die with it. |
| **A node beats to its row in turn, one member every 300 ms, and whoever misses a beat tells the row** | Chosen, and likewise for the column. Somebody expects a beat as often as before, and nobody has a special part. Those who are told avoid the node, and ask it for a beat. |

A link that relays or carries calls or Raft's messages beats as before, until 3 s after the last. One that carries only posts beats every 800 ms, as in a wide mesh, since a new leader announces itself. Otherwise a door with 200 [shortcuts](shortcuts-past-relays.md) would send and read 1,000 beats a second.

After 16 power cuts among 144 simulated nodes, half of them of a leader, the worst freshness was:

| ms | Mean | Worst |
|---|--:|--:|
| 0.7.0 | 384 | 587 |
| Shortcuts | 380 | 487 |
| And quiet links, in turns of 200 ms | 378 | 500 |
| In turns of 300 ms, as built | 395 | 506 |

A calm spell's worst was about 320. The cost is that a cut in an unused link is found after up to 12 s, and that a post on a cut shortcut is missed for up to 0.9 s.

## Partners

Two followers of one leader need nothing of each other until it dies, and then they beat promptly again. They first beat every 400 ms, and **sound leaders then called themselves slow** in `ShortcutsTest`.
A robbed node's ticks are late, so its beats fell out of its partners' checkups. Beats are now kept by the clock, and come every 200 ms. That was not enough: round trips to the parent in the map's tree rested on one old beat, and are now left out of the verdict.

| Not built | Gain | Why |
|---|---|---|
| Beats every 100 ms between a leader and its followers | 10 of the 40 frames | It costs 25 ms of each failover, or else more false alarms. |
| Frames that stand in for beats | Perhaps as much, under load | A frame can wait behind others, so it costs the same, less visibly. |
| All of a machine's nodes tick together | 240 wakings of a core a second, by estimate | Each beat seems to cost 16 context switches with its tunnels, and a tick one. |
| Later notices of commits | 3 of the 65 frames | Readers at followers wait for them. |

## Threads

The watchdog of tasks woke 40 times a second on every node that had loaded a program. It now dozes after a second without a task, and the next task wakes it. A busy leader's never dozes, so no run pays for that.

Thirty real nodes with TLS shared four cores, with relays from nine nodes on. They held a graph of 200,000 edges in 8 partitions. Each node has only 9 or 10 relays' links there, so this understates the gain. Each column is one run, and figures are for a node and a second.

| | 0.7.0, idle | Now | 0.7.0, 300 updates a second | Now |
|---|--:|--:|--:|--:|
| TCP segments | 174 | 95 | 173 | 131 |
| Wakings of the loop | 102 | 67 | 98 | 84 |
| Of the watchdog | 37 | 2 | 39 | 16 |
| Of the thread that syncs | 0 | 0 | 115 | 110 |
| Of all threads but HTTP's | 188 | 113 | 331 | 288 |
| The loop's processor time, ms | 25 | 17 | 22 | 21 |

The optimizing compiler took 22 to 44 ms a second in all four, minutes after the start. A node that serves HTTP wakes 46 times a second more, for its listening socket. Neither was changed here.
