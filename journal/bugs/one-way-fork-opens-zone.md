# A fork of one-way roads sent through traffic across a zone

**Found by** an outside test of Meridian, by a model.

**How it showed.** In a part with only one-way open roads, a zone joined the end of a spur to the main road. Trips along that road took the spur and the zone.

**Cause.** Since [one-way-part-cuts-trips](one-way-part-cuts-trips.md), a node that any car needs a zone to reach lay behind that zone for every car.

**Fix.** In `OneWayTraffic`, a car remembers the junctions that open roads lead to from where it joined the network, and comes to none of them through a zone.
A start partway along a fork's branch remembers only that branch. An earlier draft left out trips that start inside the part.

**Cost.** The map must be loaded again. Andorra and Monaco keep the same labels, edges and weights. Grids of 100, 900 and 3,600 nodes with only one-way open roads,
and a quarter of the roads destination-only, have 3.5 to 4 times the vertices, and up to 84 for one node.

**Test.** `OneWayZonesTest` compares all trips between nodes and positions in random towns with the same towns with their zones closed, and open.

**What stayed open,** until [the fewest zones](../fewest-zones.md) replaced all of this. A car forgets its junctions on an added segment, since labels do not hold them: `added-segment-opens-one-way-zone`.
Only 64 junctions of a part are guarded, since the copies could otherwise grow as the square of its size.
