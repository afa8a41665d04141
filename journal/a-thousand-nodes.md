# What broke on the way to 1,000 nodes

These figures are from one 32-core, 128 GB machine that other work was also using, so rates are rough.
Counts of sockets and bytes are not affected. [Thirty machines](thirty-machines.md) came later.

## Links: a full mesh, or a grid

Relay with uniform keys makes every partition talk to every other.

| nodes | routing | sockets a node | tasks/s |
|---|---|---|---|
| 100 | direct | not counted | 1,060,000 |
| 300 | direct | 601 | 498,000 |
| 300 | grid, and beats at 500 ms for 200 | 74 | 537,000 |
| 1,000 | the same | 130 | under 120,000: 10 million tasks had not ended after some 85 s in cold JVMs |

With direct links a short profile of one of the 300 was all writes, polls and reads. At 1,000
that would be a million connections and five million beats a second. Now a post goes along its sender's
row and its receiver's column. The rate at 300 barely changed, since each message is handled twice; the
gain is that a node's links grow with the square root of the cluster. The direct version is 3f6433f.

Reminders for unacknowledged chunks were every 200 ms for each channel, which with a million channels
and slow answers could only make them slower. Their interval now grows with the number waiting. That was
reasoned, not measured.

## The control leader ran out of memory, twice

The map already went down a tree, and at rest that was enough: a node used 5 ms of CPU a second among
1,000, and had a median of 4 sockets. The wrong guess was that the rare paths could go straight to the
leader. They are rare for one node, but all nodes take them at the same moment.

| what all nodes did at once | seen | now |
|---|---|---|
| Reported a finished placement, or their load | 601 sockets at the leader of 300 | Reports go up the tree. |
| Found their parent slow, while 1,000 JVMs loaded a program, and called the leader for the map and the jar | 2,070 sockets; out of memory with a 44 MB heap | They go round by a random node above them. |
| Were marked down for that slowness, and rejoined | Out of memory with 58 MB. The likely cause is that each reply held a whole map of 55 KB or more | A node that has a map gets none; a large cluster waits 15 s before marking a node down. |

Both times the cluster elected another control leader and went on, but the deploy had timed out.

## Sharing one machine

Each node runs in its own session, so that it outlives the terminal. Linux shares time by session, so
1,000 nodes left their own clients almost none. At the lowest priority the opposite happened: with other
work filling the machine, one empty run of 1,000 partitions took 12 to 52 s, because each of its steps
waits for the slowest node. They now run at priority 10.

The 50-million-edge graph puts 8 MB on the median node and 16 MB on the one with the top cells. With a
44 MB heap the last write of the load was refused as full; the least default became 58 MB.
That was still too little under traffic: in the 10-minute run, 800 of 600,000 updates were refused as
full. Placement counted replicas and weighed work, but not bytes. [Both have changed since](thirty-machines.md#one-machine).

## The last refusals

With 44 MB, 20 updates were still refused. 100 such nodes on 5 million edges did not repeat that, but on 8 million the load itself
was refused. A histogram of a node that held 11 MB of tuples showed 20 MB "live", and 1.9 MB of it was filler: the serial collector leaves
up to a twentieth of the old generation dead to save moving it. The limit was also three quarters of the old generation, 27 MB, while
placement was told three quarters of the heap, 32.

| Heap, young | Limit | Edges on 100 nodes | Outcome | Most resident |
|---|--:|--:|---|--:|
| 44, 7 | 27, with filler | 5 million | passed | 107 |
| the same | | 8 million | load refused | |
| 44, 7 | 27 | 8 million | load refused | |
| 44, 7 | 32 | 8 million | passed | 114 |
| 42, 5 | 31 | 8 million | load refused | |
| **41, 5** | 30 | 7 million | none refused | 109 |

A heap that may be filled further is also touched further, so half of the gain went to keeping a node within 110 MB.

On 1,000 nodes, none of 600,000 updates was then refused. But the run was slower than the one before: freshness p99 1.8 s against 1.13,
the load 192 s against 137, and 27 busy cores against 23. The smaller young generation is one suspect, but much else had changed, and
there was no second run to tell. By mistake the outside check ran beside it from the fifth minute on, but the first half minute was already
at 0.9 to 1.3 s. The node that served the dashboard reached 123 MB; the next reached 108.
