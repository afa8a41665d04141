# A generated country that does not flatter the index

## The problem

The main job needs 50 million edges, and the largest real graph at hand with weights and coordinates is New York, with
730,100. Earlier measurements had shown how much a generator can flatter: on a synthetic graph with few competing routes,
a run of 10,000 updates cost 1.9 tasks for each changed vertex, and on New York 6.5. Two properties decide the cost of
an index: how many roads must be cut to halve a region, and how many routes are nearly as good as the best.

`./meridian stats` measures both on any graph. Cuts come from recursive inertial flow (the least cut between the outer
quarters, best of four directions, hubs removed). *Rivals* is the number of edges that lie on some route within 5% of the
best, for each edge of the best, on a trip to the Nth nearest vertex (median).

## The design

The country is a square of 10 km tiles. Each is a bent lattice with main roads every 6 to 14 lines, dead ends, one-way
streets and barriers that only some main roads cross. A town's tile is drawn together towards its centre; a city is many
full tiles, with sizes by Zipf's law. Every tile has one to four country roads to each neighbour, or all its main roads
within a city, so the top cut grows with the square root of the size. A tree of towns joined by highways would have been
simpler, and would have had top cuts of a handful of roads. Motorways are two one-way carriageways on a loose lattice, and
rail links cities with long edges. The hub has a bus to and from one in four of the vertices around the largest city.

## Three attempts against New York

| | New York | first (2M edges) | second (4M) | kept (3M) |
|---|---|---|---|---|
| edges a vertex | 2.76 | 2.73 | 2.91 | 2.91 |
| vertices with 1 / 2 / 3 / 4 roads, % | 16 / 15 / 47 / 22 | 7 / 29 / 41 / 23 | 12 / 16 / 37 / 36 | 12 / 16 / 37 / 36 |
| cut at 256 vertices | 5.2 | 4.6 | 5.6 | 5.5 |
| at 1,024 | 7.0 | 5.7 | 7.6 | 7.6 |
| at 4,096 | 10.5 | 8.0 | 10.7 | 10.3 |
| at 16,384 | 15.0 | 10.8 | 12.5 | 11.5 |
| at 65,536 | 22.3 | 17.0 | 21.8 | 20.3 |
| at 262,144 | 18.0 | 39.7 | 42.8 | 37.3 |
| route / straight line, 10,000th | 1.30 | 1.52 | 1.37 | 1.44 |
| rivals, 1,000th | 3.1 | 1.9 | 2.0 | 1.9 |
| rivals, 10,000th | 8.9 | 6.7 | 7.8 | 8.5 |
| rivals, 100,000th | 31.2 | 14.5 | 15.6 | 22.4 |

The first two columns of attempts rest on 60 trips, the others on 200; New York's last figure was 26.5 with 60, so
allow about 15%.

- The first attempt matched New York's edges per vertex and looked right, yet every cut up to 65,536 vertices was 12 to
  28% too small. Mean degree says little. It left streets out at random, which makes chains of bends; real towns have dead
  ends beside complete blocks. Adding dead ends and closing more blocks fixed the cuts.
- Rivals did not follow. The guess was that uneven streets spoil ties, but halving the jitter alone moved the last figure
  only from 15.7 to 16.4. The cause was speed: motorways at 3.5 times a side street's speed leave long trips no choice,
  where New York's classes span 2.5. Speeds of 33, 45, 62 and 95 km/h, with more country roads, gave 22.4.
- Fewer main roads (every 9 to 20 lines) gave 2.1, 8.1 and 18.1, with smaller cuts, and was dropped.

## What is still easier, and harder

Trips have about a third fewer rivals than New York's at the shortest and longest ranks, and cuts around 16,000 vertices
are a quarter smaller. Above 100,000 vertices the cuts are twice New York's, which has rivers. So results are also
reported on New York itself, and on a plain grid.

## Traffic for any graph

The workload is derived from the graph file alone, so the same code drives New York. Road classes come from speed
(length over weight), or without coordinates from how many vertices lie behind an edge in a few breadth-first trees. Towns
are breadth-first districts of about 20,000 vertices, and are busy by Zipf's law with exponent 3/4. New York's weights are
not milliseconds, so an origin's "minute" is the weight of 500 m of side street where that is far from 60,000.

## The same country as a map

`generate --map` writes the roads as OpenStreetMap, since the DIMACS graph has none of what makes positions costly. Half of the streets' segments get a bend, 1.5% of the junctions a lane behind a private drive,
and up to 3% a turn restriction. There is a zone for each 1,000 junctions. These shares are guesses, and were not fitted to a real map.

A file lists all nodes before any way, so each tile is drawn three times, and none is held. Twelve million edges took 11 s in a heap of 128 MB, and 43 MB of disk. osmium finds the file ordered.
