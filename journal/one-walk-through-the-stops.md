# One walk through the stops

Six bugs in OSRM's API had one cause. The index knows a car's state as a copy of a node. `Driver` was a second router beside it, which walked by node ids, and a stop kept only a direction.
Both lost the state, so routes took banned turns, passed bollards and cut through zones. Tables did not use `Driver` at all.

## The design

Every route is one walk over the index's copies, and a table's cell is that walk's time.

- `Moves` follows a car over the edges that searches use.
- An end with a direction has a `Stretch`: the road up to the next place where a car may turn round. `Trips` drives it, and gives the search the copy and the cost at its far end. Routes and tables share that.
- Two stretches may overlap. The route along them is then driven in the same way, without a search.
- `Itinerary` keeps the best plan for each copy at a stop, and `Passages` lists the ways on from it.
- If an end's direction leaves no route, the car may swing round at any node, as it could before. A table makes a second table for those cells.

Nothing stored has changed, so maps that 0.5.0 loaded get these fixes at once.

## What was hard

A stop keeps the memory of restrictions, but begins a new trip for zones. A copy holds both, and the copy with the old memory and a new phase often does not exist.
Adding those would have needed a new load. So a leg is searched twice where the car has a past. The route of a car without one counts if this car may drive it too.
The route from the car's own copy counts with one crossing fewer, if it stands in a zone. Both are legal. The second missed [a faster way that leaves the zone and comes back](bugs/slower-leg-in-zone.md).

With `continue_straight=false`, the manual promises that each leg is the fastest between its ends. At a stop on a bollard, that and one legal walk cannot both hold.
The promise stayed at first, and [the legal walk won later](bugs/fresh-legs-pass-a-bollard.md).

Remembering the last segment at every node would make stretches needless, but multiplies the graph for every lookup.

## Wrong guesses

The first sixty random towns passed. Seven hundred showed two faults in the new code:

- The last resort was given only to the end with the bearing. The other end's stretch then forbade the same turn, and a tour had no route although each leg had one.
- A car could turn round without its memory at any node with two neighbours. At a barrier, or where a one-way road begins, that undid a real ban.

## Cost

An end with a direction reads the cells along its stretch, in tables too. A stop among restrictions or zones takes a search for each copy there, and a second where the car has a past.
Lookups without directions do the searches that they did before. None of this has been timed.
