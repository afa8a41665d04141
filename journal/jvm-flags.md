# Which JVM a node gets

## Large nodes: G1, not ZGC

The first choice was ZGC, for 1 ms pauses at a measured cost of about a quarter on one thread. On three real
processes the cost was larger. Relay with a million tokens and more, in tasks a second:

| | ZGC | G1 with huge pages | Parallel with huge pages |
|---|---|---|---|
| 12 cores of a quiet machine, three runs | 2.1, 3.5, 3.3 M | 5.3, 5.0, 5.9 M | |
| A busy machine and an earlier engine, two runs | 1.45, 1.25 M | 2.09, 1.97 M | 1.89, 1.90 M |
| Page faults in the workers, same runs | 2,089,000 | 5,000 | 4,000 |

ZGC's heap is shared memory, to which a stock Linux gives no transparent huge pages, and a first touch is slow
in a virtual machine. A lone hop and 1,000 tokens were the same under both.

G1 pays in pauses. Meridian on three nodes, one run each of 25 s, on a machine shared with other work, so
only large gaps mean anything:

| | freshness p99 | acknowledgement p99 | node cores | pauses, loading included: median, p90, worst |
|---|--:|--:|--:|---|
| ZGC, 5 M edges, 10,000 updates/s | 214 ms | 82 ms | 2.5 | not recorded |
| G1, the same | 154 ms | 37 ms | 3.6 | 16, 40, 89 ms |
| ZGC, 20 M edges, 20,000 updates/s | 412 ms | 79 ms | 4.0 | not recorded |
| G1, the same | 208 ms | 46 ms | 4.5 | 18, 50, 443 ms |

Both keep the promises for freshness and acknowledgements, so throughput decided. With hundreds of machines
some node is always paused and a run waits for it; there, try `BLACKBOARD_JAVA_OPTS='-XX:-UseG1GC -XX:+UseZGC'`.
ZGC also warns at start when its heap needs more mappings than Linux allows by default, as 83 GB did.

A node finds out whether its heap is full by asking for a collection when the old generation passes 75%.
Under G1 that is a long pause, so G1's marking threshold is fixed below it, and ordinary garbage never gets there.
[the-first-minute.md](the-first-minute.md) explains the flags for the heap's growth and the young generation.

## Small nodes: no AOT cache

Six nodes with SerialGC, C1 and a 64 MiB heap; one that serves no HTTP, in MB:

| | idle: resident (private) | after relay: resident (private) |
|---|--:|--:|
| Default class archive | 69 (46) | 121 (98) |
| The archive at a fixed address, and a smaller first heap | 69-71 (40-42) | 117 (88) |
| An AOT cache trained on relay | 73 (39) | 121 (87) |

The wrong guess was that an AOT cache would matter. It saved 1-3 MB of private memory, added as much in mapped
files, and would need a training run and a 27 MB file for each build. What did matter: the JVM moves its class
archive to a random address, which makes the pages private, and `-XX:ArchiveRelocationMode=0` stops that.

A small JVM has about 66 MiB resident beside its heap, 28 of it shared between nodes. SerialGC fills its old
generation before it collects it, so a busy node ends at its largest heap, and a 110 MB node gets 44 MiB.
