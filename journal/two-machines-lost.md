# What the loss of two machines stops

## Problem

Twelve nodes formed four fixed triples, so cutting off two of one triple stopped 12 of 48 partitions. Triples are also the cheapest
placement, since groups on the same nodes share frames.

## Options

Twelve virtual machines of 4 cores at 40,000 updates a second, measured over 14 s of a run. Packets are all TCP segments that the nodes sent.

| Shape | Partners | Most stopped by two, of 48 | Pairs that stop any, of 66 | Packets a second | Cores |
|---|--:|--:|--:|---|---|
| Triples | 2 | 12 | 12 | 207,000 | 10.6 |
| **Each leader with its next two** | 4 | 8 | 24 | 233,000, 236,000 | 10.6, 10.4 |
| Each leader with its first and third | 6 | 4 | 36 | 256,000 | 10.7 |

Freshness differed no more than between runs of one shape. Machines of 2 cores, where packets weigh more, were not tried.

Width does not remove the risk, it spreads it: each pair stops less, and more pairs stop something. In a space that works in runs any
stopped partition stops all runs, so wider is worse there.

## Decision

A space takes the **narrowest** shape in which no two nodes share a quarter of its partitions. That changes nothing from 13 nodes on. Six
nodes get exactly a quarter where they had half, and five get 30%. The planner widens a space that is over the limit, which covers
clusters that have grown and those stored by 0.2.0. Room and hot partitions come before the limit.

The cure for runs is **five replicas**, which a space may ask for, also while it serves. The number is a trailing field of the map, since
a space's spec is stored by position in older folders and backups. Four replicas outlive no more than three, so a space falls back to
three while fewer than five nodes remain.

With five, on the same machines, the usual freshness p99 was about 530 ms against 350. Pausing two neighbours at once made the worst
freshness 1,073 ms and the worst acknowledgement 614; no request failed, and none of 300 checked answers was wrong.

The price of the overlapping shapes: a space whose partitions do not go evenly round the ring may cause a few moves of empty replicas.

## What the storms found

With more moves, a partial cut caught a group whose leader was fifth among its holders. A post has three hops and always began at the
first holder, so it never arrived (seed 439 of `--focus cuts`). Each miss now starts the next post further down the list.
