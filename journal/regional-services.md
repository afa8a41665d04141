# Services that hold one region

## Problem

Every service cached the whole index and followed every change. At 2 billion edges that is 100 GB each, and more services
bring no relief, since each pays for all the traffic. Yet any service must answer any request exactly.

## Choices

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| What is a region? | An equal span of cell numbers, rounded to subtrees. Only the cells across a border are shared. | All subtrees of one level: every service would follow every cell above it. |
| A lookup at the wrong service | Sent whole to the region where it ends. That leaves only a far *start* to ask for, and an origin's is kept for the run. | Labels for both ends, which is two questions for the 97% of pairs that are local. |
| Which run? | The newest that all have shown, with 200 ms of patience. Each keeps a run for a second after the next. | The asker's newest. Every lookup just after a run would wait for the slowest service. |
| Transport | The cluster's frames and TLS, on a second port. | Batches over HTTP, where one slow question holds up its batch. |
| Finding each other | A table in the space, with random tokens that both ends check. | Addresses alone: a restored copy of the space would lead to another cluster's services. |
| A service is lost | The asker runs the same errand on fetched rows. | A stand-in, which has no room for two regions either. |

Writes needed regions too. Checking a row reads its cell's `Shape`, so a service that took traffic from everywhere would have cached
half the index. The row's own region now checks it.

## What failed

The first version let other regions' rows into the cache like any others. The benchmark begins by listing the changed edges, which reads every
cell. That one service then had 871 allocation and relocation stalls in the collector, where another had none, and the lookups' p99.9 was 880 ms.
Such rows are now held only in passing, and the p99.9 was 164 ms. The list has since gone to each region's service as well.

The guess that a quarter of the index would fit the usual cache, 40% of 2 GB, was wrong: a share is 745 to 783 MiB, of which the ids
are about 135. A regional service now takes 55%.

## Figures

50 million edges, 20,000 updates and 25,000 lookups a second sent to any service, with TLS. Three nodes ran on virtual machines of
4 cores, and the driver on one of 8. Regional services had heaps of 2 GB. Each row is one run, of 90 s or 40 s.

| Four services | Their cores | Freshness p99, ms | Acknowledgement p99 | Lookup median | Lookup p99 |
|---|--:|--:|--:|--:|--:|
| whole map, each on 4 cores | 9.2 | 1,507 | 3% refused | 7,900 | 11,500 |
| regional, each on 4 cores | 4.9 | 766 | 171 | 15 | 92 |
| regional, all on the driver's machine, load rising for 20 s | 4.7 | 541 | 149 | 5 | 2,245 |
| the same, rising for 70 s | 4.5 | 459 | 95 | 6 | 49 |

In the second row 244 answers were checked against Dijkstra, and none was wrong; the others checked none.

**The limit of 20 ms for lookups was not met.** In the last row the driver itself was 21 ms late at its p99, so that machine was too small to
judge by, and no larger one was tried. The third row's queue formed in the first seconds and then cleared. The likely cause is that the
rehearsal does not cover forwarding, so that code is compiled under load. A forwarded lookup also waits up to 2 ms to share a packet,
which was not measured against sending at once.

## Left open

- Tables, reach sets and the map's roads read other regions through the mirror.
- Where all the ids do not fit a quarter of the cache, a service holds only its own, and fetches pages of the others as requests name them.
- A position's region is guessed from boxes that overlap. A wrong guess costs fetches.
