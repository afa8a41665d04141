# The graph that a car sees

## The problem

The search was exact on the wrong graph. `scripts/check-routes.py`, which reads the tags by itself, found that 80 of 2,000
routes in Monaco broke a turn restriction or another tag on 0.2.0, and that 125 of 2,000 pairs of buildings had no route
(Andorra: 0 and 12).

## Options

Only the chosen ones were built; the others were rejected on paper.

| Question | Rejected | Chosen |
|---|---|---|
| Turns | A vertex for each directed segment: 1.8 times the vertices in Monaco, for 27 restrictions. | Copies only of the nodes where the way on depends on the way there. A copy remembers the longest run of segments that begins a ban, so bans may overlap. |
| Where copies live | Cutting the split graph. One traffic row would be several tuples in several partitions, which may fall in different runs, and two racing rows could leave copies with different weights. | Cut the graph of nodes, and put a node's copies in its cell. A row stays one tuple, and the rules are unchanged. |
| Ending at a split node | A search for each copy. A paged reach set would have to merge them. | The node's own vertex is a sink, with free edges from its copies. |
| Destination-only | A penalty. It would show in times, and a traffic row would erase it. | Three phases: leaving, through, arriving. |
| Scraps of road | Dropping them, which loses their ids and real islands. | Flags in a copy's label, one for each end of a trip. |
| Positions on DIMACS graphs | Snapping to edges. A hub's links are not straight roads. | The nearest vertex. |

A ban alone achieves little on two-way roads: the best route passes the junction, turns round at the next shape node and
comes back. So a car remembers its last segment up to the next junction.

## Wrong guesses

- The first default radius was 1 km. It refused 142 of 2,000 pairs of buildings in Andorra, whose huts are up to 5.8 km from
  a road, and left 97 of 2,000 in Monaco without a route, because the connected network was beyond it. Hence 10 km.
- "A trip may not end by a destination-only road at a node that open roads reach" cut off a bollard whose other side belonged
  to another network. `RandomMapsTest` found it at its seventh seed; the test for a node now includes its region.

`scripts/check-routes.py` last gave these figures, with its default seed:

| Map | Routes that break a tag | Pairs of buildings with no route | From a building to its road: median, p99 |
|---|---|---|---|
| Monaco | 0 of 2,000 | 0 of 2,000 | 21 m, 1.7 km |
| Andorra | 0 of 2,000 | 0 of 2,000 | 19 m, 5.2 km |
| Utrecht | 0 of 2,000 | 0 of 2,000 | 16 m, 138 m |
