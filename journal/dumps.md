# Whole dumps

## The problem

Vendors send most of a map each minute. The target is 25 million speeds fresh within 25 s on 32 cores, while lookups keep their limit. In 0.4.0 a trial's dump of 730,100 speeds
took 4 to 6 s, since the command sent one request of 10,000 rows at a time. **The target is missed: it takes 30 to 37 s.**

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
