# A position on a one-way road into a zone had no route

**Found by** a model, when it extended the random maps' test to positions.

**How it showed.** On random towns with destination-only roads, a trip between two positions was unreachable, though a legal route
existed.

**Cause.** A trip that starts partway along a segment takes the move of that segment's first node. That node was on the open
network, so the car counted as through traffic. Where the segment led only into a zone, the car could then never come out.

**Fix.** A trip from a node begins as leaving if any of its segments does not lead back to the network by open roads. This was
already so for local segments.

**Cost.** A trip from such a fork may leave through the zone, as one from a zone's mouth may;
[fork-start-crosses-zone](fork-start-crosses-zone.md) ended that. The map must be loaded again.

**Test.** `RandomMapsTest.destinationOnlyRoadsCutNothingOff`. It was not shown on real processes.
