# Turning round

## The problem

The index has a vertex for each node, so it lets a car swing round anywhere for nothing. 0.6.0 kept that to junctions, and a driveway is a junction.
In an outside trial 313 of 1,294 re-routes turned round on the spot, 198 of them on main roads. OSRM's counts were 42 and 2.

A swing pays in two cases only: the car faces the wrong way, or it has just passed a banned turn.

## A car that faces the wrong way

| Option | Why not |
|---|---|
| A copy of each node for each arrival | Four times the vertices, for every lookup and every repair. With copies at junctions alone, the car swings at the next bend. |
| A* from the car, with the index as its bound | It searches again for each target, so tables would not equal routes, or would crawl. |
| A price on turning at the first junction | The car goes a node farther and turns there for nothing. |

Chosen: `VicinitySearch` follows whole cars from the end, and hands the index some *gates* at which it may take over.
A route that swings at a gate retraces its way. If it leaves that way before the start, a lawful route that never went to the gate is faster. So the swing can only win by passing the start in the other direction.
A junction therefore becomes a gate once a lawful way to pass the start is known that is faster than swinging there. That is compared for each copy that the car could arrive at, so bans and zones need no rule of their own.
The gates depend only on the end, so a table takes them as a few more rows and columns, and maps that are stored already gain this at once.

Turning round has a price, or every car would back into the nearest driveway. With `continue_straight=false` a car may turn at its stop, so its legs need no vicinity and still equal a table.

## A car that has passed a ban

I expected this to be rare. It was 65 of the 120 turns on main roads in Utrecht, and 50 of 1,000 routes that had no bearing at all. Two banned turns made nearly all of them.
It happens in mid-route, so only the graph can cure it.

| Option | Why not |
|---|---|
| Remember the last segment along all main roads | It floods a country's whole network with copies. |
| Forbid the turn near a ban | Closures then strand cars. The rule that lets them turn at a closure follows one edge for each copy, and at a junction its answer would depend on the order of the rows. |

Chosen: an edge of ten minutes between two copies, so nothing becomes unreachable. `GuardedJunctions` places it only as far from each ban as the nearest usable side street.
Under a jam in that street a car can still turn at a farther junction, as it did before. Junctions of minor roads stay free for such a car, since charging for them would need copies for 30 s around every ban.

## Results

OSRM 6.0.0 had its stock profile. A re-route starts at a random point of OSRM's route between two buildings, with that heading, and goes to a third. Each map has 950 to 1,000.
These are the routes that turn round on the spot on a secondary road or a greater one:

| Map | 0.6.0 | OSRM | Now | Other trips: OSRM | Now |
|---|--:|--:|--:|--:|--:|
| Utrecht | 120 | 1 | 0 | 0 | 0 |
| Leipzig | 193 | 0 | 0 | 1 | 0 |
| North of Bayreuth | 93 | 3 | 3 | 6 | 5 |
| Krems | 78 | 9 | 6 | 2 | 2 |
| Andorra | 280 | 22 | 17 | 38 | 27 |
| Monaco | 237 | 12 | 15 | 13 | 14 |
| Campo Grande | 105 | 0 | 0 | 0 | 0 |

I designed on Utrecht, and changed two prices after I had seen the first trips on the other maps. The other trips came after the last change.
Monaco misses the target by turns at mini-roundabouts, which count here: without those it has 8 and 5, as OSRM does. The other turns that I looked at were where a main road leaves the extract.
On all classes of road, Meridian still turns on the spot more often than OSRM: 88 times against 42 in Leipzig. A map of Leipzig that 0.6.0 stored gets 29 on main roads until it is released again.

## Cost

A service's CPU for each request in Leipzig, with `stale=ok`, as the middle of six rounds. The machine was busy, and repeats differed by a tenth or more.
The last column includes [private roads](bugs/private-address-on-motorway.md).

| | 0.6.0 | Now, on its map | Now, on a new map |
|---|--:|--:|--:|
| By id | 44 µs | 44 | 49 |
| By position | 141 µs | 139 | 155 |
| With steps | 1.9 ms | 2.0 | 2.1 |
| The same with a bearing | 1.9 ms | 2.0 | 2.4 |
| A tour of 20 stops | 31 ms | 36 | 53 |
| 500 cars with bearings to one place | 52 ms | 144 | 218 |
| The cache | 23 MB | 23 | 31 |

A load took 16.6 s in place of 15.1 in one pair of runs, and 37.6 in place of 41.4 in another. Graphs that are not maps are untouched.

## Wrong guesses

- Retracing kept a list of cars, and in a zone each node doubled it. The service ran out of memory on the first real map, after 300 random towns had passed.
- At first a junction of a main road was never a turning place. On a trunk road that leaves the extract, the last resort then swung in mid-road for nothing.
- At five minutes, one car in Leipzig still turned in such a junction, where OSRM had none. Hence ten.
- I blamed the reading of cells for the search's time. Rewriting that gained little; the time is spread over turning places, edges and retracing.
