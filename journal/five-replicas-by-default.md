# Five replicas from 50 hosts on

## The problem

A partition of three stops when two of its nodes are out, and in a space that works in runs that stops everything. If one is dead and the other has crashed, it lasts until an operator acts.
Spaces could ask for [five](two-machines-lost.md), but nothing said when they should.

## The calculation

None of these inputs is measured on a fleet. They are assumptions.

| | |
|---|---|
| f = 4 | Unplanned failures of one machine in a year |
| p = 12 | Its planned restarts. These ask `can-stop`, so no two overlap. |
| W = 2 minutes | How long it is missed: 35 s until a rebuild begins, and then the copies |
| P | Partitions: by default four a node, up to 256 or the number of nodes |

A group of three has 3 pairs, and a pair is out together 2W(f² + 2fp) times a year. A group of five has 10 triples, each out 3W²(f³ + 3f²p) times.
So a space loses a majority at most P / 390 times a year with three, and P / 3,600,000 times with five. It is an upper bound, since groups share pairs: a new space has about a sixth as many, until repairs have scattered it.

| Hosts | Partitions | With three, once in | With five, once in |
|--:|--:|--:|--:|
| 12 | 48 | 8 years | 75,000 years |
| 50 | 200 | 2 years | 18,000 years |
| 600 | 600 | 8 months | 6,000 years |

Failures that come together make both columns worse, and the last by far. If 1% of the machines fail at once, 200 groups of three lose a majority with a chance of up to 6%, and groups of five with 0.2%.

## The cost

Five replicas take five thirds of the memory and disk, and each leader sends twice as much. On twelve machines the freshness p99 was [530 ms against 350](two-machines-lost.md).

Two billion edges take 185 GB in three replicas and 308 GB in five, which is 80 nodes in place of 48. So they cannot fit 56 machines with five. Of 56 machines, 16 run services; the 40 nodes are below the threshold, and keep three.
With their 256 partitions they accept a lost majority up to once in 18 months.

## The choice

The line is drawn where three would stop a space once in two years. That is a judgement, and other inputs move it: with weekly restarts it would be at 13 hosts.

| Option | Why not |
|---|---|
| From seven nodes, like the control group | That group is tiny. A small cluster would pay two thirds more for one stop in a decade. |
| Count nodes | A thousand nodes on 30 machines fail as 30 machines do. |
| Grow existing spaces at the threshold | The fiftieth machine would raise the memory in use by two thirds, just when more room was wanted. |

The price is a step: with default settings, 50 to 81 hosts hold less than 49 do.
