# Expiry and incidents

## The problem

A model tried 0.4.0 as a navigation company would. When its feed stopped, every jam stayed for ever. An older reading overwrote a newer one. The only way to clear a
speed, `reset`, also lifted a closure, and two closures of one road ended with one `open`. Vendors send tens of millions of speeds a minute, so whatever mends this
must cost a few bytes an edge, and nothing for traffic that does not use it.

## Letting the rules grow

Either release could deploy its rules under the other's services, so their layout was frozen. Now this release deploys them only at level 5, and they gain only whole types.
A client cannot bind a record that has more fields than the deployed one, so an added field would stop new services on 0.4.0's rules.

| How a service gains the new tables | Verdict |
|---|---|
| It opens a new mirror | Every service would go cold at the same moment, or need room for two caches. |
| It subscribes to the numbers that the types will get | Nodes refuse a type that they do not have. |
| A missing table reads as empty, and the mirror widens its subscription after the deploy | Chosen. |

A command to upgrade the rules would be a step to forget, so each service deploys them itself after `cluster finalize`. A release now deploys its rules first, which
ended three special cases that each did so for a reason of their own.

## Where the times are kept

| Option | Verdict |
|---|---|
| A tuple and a timer for each edge | The store charges 40 bytes for a row and 80 for a task, against 33 bytes an edge for the whole index. |
| A timer for each request and cell, which lists its edges | A dump each minute with a `ttl` of five keeps five lists of 20 bytes an edge, and each must still learn that its edges were refreshed. |
| Arrays in `Weights` | That needs a new field, and every service would cache and patch what no lookup reads. |
| A row of arrays for each cell, with one timer | Chosen: 4 bytes an edge for ends, and 8 for `observed_at`, each only once it is used. |

The timer is for the cell's first end, and a refresh does not move it. It fires in vain once for each `ttl`, and is set again. Its bag has a merge: without one, a cell with a
long `ttl` and a short one would gain a duplicate of the long timer at each short expiry. It uses [`at`](timers-at-an-instant.md), so an outage does not put it off.

A plain row must clear its edge's end, so one task must see both kinds in order. That took a fifth input for rules. Stamps, expiries and incidents' blocks travel as
marked rows of the old `Change`. Types of their own would read better, but would need a second rule that repairs cells, and would lose their order with plain rows.

The service names the end, and not the rule. Otherwise a row that was saved just before an outage would get its whole `ttl` after it. The price is that a repeated request
makes other tuples, so it is known by a hash of the request.

## Incidents

An incident's edge gets an ordinary closure, so no reader changed. A row that meets such an edge opens it, applies as ever, and closes it again, which needs no table of
cases. All incidents lie at the catalog's key, so one task sees both the incident and which map is served. The loader does not carry them over as it does origins,
since each change of an origin puts the switch off, and incidents change all day. Old cells pass their blocks on, and tell the incident which new cells have them.

## Measured

The main job on 50 million edges, at 40,000 updates a second on 32 cores, with no `ttl`. Each figure is the mean of 20 seconds' medians, in milliseconds, in three runs.

| | Without this change | With it |
|---|---|---|
| Freshness | 301, 315, 298 | 308, 310, 305 |
| Acknowledgement | 12.3, 13.2, 12.1 | 12.6, 12.7, 12.3 |
| Lookup | 0.74, 0.76, 0.73 | 0.72, 0.72, 0.72 |

The rest are single runs on 10 million edges, with three nodes and a service on five cores that other work shared.

| Case | Result |
|---|---|
| 8 speeds with a `ttl` of 3 s | gone after 3.8, 3.8 and 3.6 s |
| An incident with a `ttl` of 2 s | gone after 2.3 s |
| A dump of 5 million with a `ttl` of 40 s | the last was gone 40.1 s after the command's end |
| 5 million that all fell due while all nodes were down | gone 16.5 s after `cluster up` returned, which misses the 15 s |

In the last case cold nodes repair the whole map in one run.

Later, with [stated marks in place](storms.md), the same five million were gone after 10.3 s on about five of eight busy cores. The compiler took 46% of the nodes' time, and their workers 39%, in code that was not yet compiled.
So most of the delay does not grow with the dump. On 32 cores `tools/storms.sh outage` undid a dump of 25 million in 9.2 s, in one run; its first few seconds' speeds may have ended before the outage.
Nothing in the path of an expiry was redesigned, and the time still depends on the cores.
