# Two billion edges

## The aim

Meridian's real graph on at most 80 machines: loaded in 15 minutes, and then 40,000 updates and 50,000 lookups a second for ten minutes, with a freshness
p99 of 2 s, while a machine dies and another joins. **The load was met, and the rest was missed.** This is one cluster, on f0959487, built as
[loading-in-regions.md](loading-in-regions.md) and [regional-services.md](regional-services.md) describe.

Sixty-four nodes of 4 cores held 256 partitions in tiers. Sixteen machines of 8 cores loaded a part each, and then served a region each. The driver
had a machine of its own and sent each request to any service. All were virtual, with TLS, and other clusters ran on the same farm.

## Loading

`generated:2000000000:31` has 700,236,066 vertices and 1,988,522,013 edges.

| Seconds, for the first loader | Step |
|--:|---|
| 41 | surveying the graph |
| 212 | the cuts above its regions, which every loader repeats |
| about 75 | building and saving its own cells |
| about 85 | waiting for the slowest part |
| about 125 | building the top, and reading back and saving the ids |
| about 30 | trial traffic |
| **571** | in all |

The last service listened 100 s later. A node then held 2.7 to 3.1 GB.

## Serving

| Updates and lookups a second | Seconds | Freshness p50 / p99, s | Acknowledgement p50 / p99, ms | Pair lookups p50 / p99, ms | Cross-country p50, ms |
|---|--:|---|---|---|--:|
| 1,000 and 5,000 | 90 | 2.7 / 4.1 | 29 / 127 | 6.8 / 44 | 17 |
| 40,000 and 5,000 | 90 | 4.5 / 8.0 | 55 / 197 | 6.5 / 4,424 | 16 |
| 40,000 and 50,000 | 60 | collapsed | | | |

No request failed in the first two, and no answer was checked in them. The second began with a stall of all lookups for 5 s, in which the driver too
was up to 0.9 s late. The seconds just after it had a p99 of 17 to 33 ms.

The last row was run first. It held both rates for 10 s, fell behind in the next 10, and then served about a tenth of them, with 1.5 million requests open. One node
was paused for 8 s from about the 22nd second, after the fall had begun. The same processes served the other two rows a few minutes later.
In all, 56% of the updates and 67% of the lookups got no reply or a 429. **Of 292 answers checked against Dijkstra, none was wrong.** Checking took half an hour, over half of it with one search left.

## What the profile says, and what it does not

- **Freshness is the chain of top cells.** Even at 1,000 updates a second a run came every 1.6 s, and at 40,000 every 2.7 s. In 8 s at 40,000, no node's workers used more than 0.37 of a core, and
  no node's loop more than 0.21. So nothing is saturated, and the time goes in steps that wait for each other. All levels from 5 up share the last tier, and each of
  their cells is one task. Which tasks are longest was not measured.
- **The machines were not steady.** In the same 8 s, nine of the 80 lost more than half a core to their hosts. Earlier, status had named two nodes as slow. Every stage waits for the slowest.
- **The collapse is not explained.** Fifteen of sixteen lookups go to the wrong region first, where with four services three of four did, and each link between services carries fewer
  lookups in a packet. One driver's machine also sent everything. Neither was tested by itself.

## The load's tail

Sixteen loaders left more than the shared top cuts: the first loader's own steps at the end now take longer than its share of the cells.

## What to try next

Split each wide cut into tasks on several partitions, with its rows in blocks. Give the levels from 5 up two or three tiers, so that runs come more often. Have the driver
use `GET /v1/regions`, as a load balancer would, and run several drivers.
