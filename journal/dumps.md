# Whole dumps

## The problem

Vendors send most of a map each minute. The target is 25 million speeds fresh within 25 s on 32 cores, while lookups keep their limit. In 0.4.0 a trial's dump of 730,100 speeds
took 4 to 6 s, since the command sent one request of 10,000 rows at a time. The first design took 30 to 37 s. [Sorted and packed](#later-sorted-and-packed), it took 24.6 s in a random order.

## Options

| Option | Verdict |
|---|---|
| One streamed request of any length | A body that is cut short could not apply nothing, and a retry would repeat half a gigabyte. |
| Consecutive parts, sent side by side | Two rows for one edge could swap. |
| Lanes by blocks of 4,096 ids, each with one request of 50,000 rows under way | Chosen. An edge's rows stay in order, neighbours share a request, and the service needs nothing new. |
| Sorting the dump by cell first | Not built. It needs the index and the whole dump in one process. It would mend the case of a random order, below. |

## The cost of a row

Five million speeds on 10 million edges, with three nodes, no doors, and five cores that other work shared. The figures are processor seconds.

| | Command | Service | Nodes | Wall time |
|---|---|---|---|---|
| Eight lanes, three runs | 8.7, 9.6, 11.3 | 10.5, 13.5, 11.3 | 22.3, 24.6, 16.6 | 13.7, 15.8, 12.2 |
| The same rows in a random order | 11.1 | 36.0 | 65.2 | 33.9 |
| Plain lines read past the CSV parser, four lanes | 7.6, 6.3, 6.8 | 6.7, 6.7, 6.8 | 16.3, 16.1, 14.0 | 8.5, 8.8, 8.3 |

Parsing led the service's profile. The change took 40% off the service and 30% off the command. The nodes' code did not change; they were only warmer.
A row now costs about 5.8 microseconds in all, or 170,000 rows a second for each core. So 25 million need 145 processor seconds, which is 4.5 s of 32 cores.
The command first checks the whole file on one thread, for 5 to 6 s. That makes the floor of this design about 10 s.

## On 32 cores

Fifty million edges, three nodes with doors, and one service. The main job ran beside the dumps, at 40,000 updates and 50,000 lookups a second, without checking its answers.

| Three runs | 1 | 2 | 3 |
|---|---|---|---|
| 25 million with `ttl`, four lanes: seconds until fresh | 37.4 | 36.8 | 29.5 |
| Seconds of those in which lookups' p99 passed 20 ms | 2 | 3 | 9 |
| Lookups' p99 in the worst second, in ms; in most it was 4 to 6 | 135 | 49 | 178 |
| The other updates' freshness, p99 of the worst second, in ms; 450 before | 1,950 | 2,015 | 1,655 |
| Their acknowledgement, likewise; 30 before | 557 | 463 | 518 |
| Then 25 million in gzip with `observed_at` too, two lanes: seconds | 40.5 | 42.5 | 41.7 |

The main job ended 10 to 20 s into the second dump.

The wrong guess was that four lanes would fill the machine. Writes were acknowledged in up to 300 to 400 ms under the dump, and four lanes of 50,000 rows at 250 ms each are the
800,000 rows a second that it reached. Over each whole run of 70 s the cluster averaged 10 cores and the service 5. So the dump seems to wait for its acknowledgements, and not for cores. More lanes are the first thing
to try, and the one partition that takes all traffic is the next suspect. Neither has been measured. The default stays at four, since other feeds already miss their limits beside it.

## Later: sorted and packed

### The order

In a random order a request has one row for each cell, and each run repairs the whole map. Ids cannot stand in for places: OpenStreetMap's follow them only loosely, and a shuffled graph's not at all.

| Option | Verdict |
|---|---|
| Make a tuple of one row cheaper | Not built. Every run would still repair every cell. |
| The service gathers the dump | Not built. It would hold half a gigabyte, or acknowledge rows that it has not saved. |
| The command downloads the table of ids | Not built. That grows with the map and not with the dump. |
| **The command asks for each row's sector while it checks the file** | Chosen. A sector is a 1,024th of the cell numbers. Blocks of 100,000 rows are sorted and go to one temporary file, so the dump is also parsed only once. |

A release between two questions would move a node to another sector, and two rows for one edge could then swap. So each reply names its map. If two differ, or the service
has no such route, the command starts again with blocks of ids.

Five million speeds on 10 million edges with shuffled ids, on eight cores that other work shared. Processor seconds, one run each.

| | Command | Service | Nodes | Wall time |
|---|--:|--:|--:|--:|
| Before, in the order of tiles, on nodes that had seen no dump | 8.6 | 13.8 | 34.6 | 11.2 |
| Sorted, from a random order | 12.0 | 9.3 | 14.9 | 6.7 |
| Sorted, from the order of tiles | 11.1 | 7.4 | 17.5 | 6.7 |

Much of the nodes' gain is that they were warm. The finding is that the order no longer matters. The service also looks each cell up once for a request, and translates on a quarter of its cores, where it had an eighth.

### The disk

On 32 cores that still took 31.6 s with eight connections and 36.3 s with four, of which 9 s were the reading. We had suspected the lanes and the one door. But a node logged 120 to 150 bytes for each row, and checkpoints, which follow the log,
added 90 to 125. Three nodes so write 16 to 20 GB for the dump, and a disk of that kind takes 850 MB a second.

A row of 20 bytes is logged in the door's inbox, its outbox, the leaf's inbox, and again as a trigger if its stage is long.

| Option | Verdict |
|---|---|
| Mark the arrays `@Packed` | Not built. A repeat of a request that 0.4.0 took would have other bytes, and be refused. |
| A new type of tuple | Not built. It would lose its order with plain rows. |
| **A short form within the old record,** of 8 bytes a row | Chosen. Doors pack all rows. A service packs only those with times, which 0.4.0 never took. |

A node's log for the five million went from 598 and 735 MB to 425, 359 and 353.

| 25 million in a random order, on 32 cores | Unpacked, four connections | Unpacked, eight | Packed, eight |
|---|--:|--:|--:|
| Beside the main job | no | yes | yes |
| The cores' wait for their host in the whole run, s | 3 | 237 | 94 |
| Seconds until fresh | 36.3 | 31.6 | 24.6 |
| Lookups' p99 in the worst second, ms | | 210, mostly the driver's own | 19 |
| The other updates' freshness, usual and worst second's p99, ms | | 1,400, 2,080 | 1,500, 3,522 |
| Their acknowledgement, likewise | | 190, 448 | 145, 1,138 |

In the last run the dump outran the runs once. It filled the service's backlog, and 40,400 of the other feed's rows got 429. Since then a large request waits while the backlog is half way to full.
**That was not measured on 32 cores,** and may cost the dump its margin.

### Tried in vain

Cutting cells from one string for each buffer, and a new list for each line, did not speed the reading: 134 to 280 ns a row, against 113 to 272. The parallel collector gave 102 to 270, against 110 to 279.
Reading on one thread is now a third of the time, and the next thing to split.
