# Phases by area

[The fewest zones](fewest-zones.md) has replaced this design.

This design ended [added-segment-opens-nested-zone](bugs/added-segment-opens-nested-zone.md).

**Invariant.** A car that has driven on an open network, and has stayed in that network's area since, does not come back to it
after a destination-only road, whatever segments traffic has added. The main network's area is the whole map. No trip that some
road allows is cut off.

## Design

`OpenNetworks` finds all networks once, on the states of the turn restrictions, in five levels: the main one, that of each
separate part with a zone, and three more behind either. Before, each round found its networks among the copies that the last had
made. So the through copy and the arriving copy of one island were strangers, and a car forgot the island's network between them.

`LocalTraffic` then gives a car a phase at each level. A separate part lies in the main network's area like anything else, so its
nodes have a copy for each phase there.

A label had no bits left. A copy whose phases are not those of the main network now holds them in place of its node's id, which
is found at the node's own vertex just before it. Each area that a node lies in is one more label, on a vertex with no edges.
`Entries` compares those of an added segment's two nodes, and takes the freest copy that is no freer than the car. Labels of
released versions have neither flag, and give the edges that they gave.

| Considered | Why not |
|---|---|
| A new field in `Places` | Every released space would need its rules changed, for a few nodes. |
| The chain of areas coded into the label | About 43 bits are free, which bounds the areas of a map. |
| Every open piece behind a zone as a network | Each driveway would triple its zone's states. One that zones meet once needs 100 states. |

## Cost

Maps without zones are unchanged. The last three are random grids of 22,300 nodes. The campus is 1,900 nodes, with 60% of the roads
destination-only, so networks lie four deep.

| Map | Vertices before | After | Most for one node, before and after |
|---|---|---|---|
| Andorra | 16,696 | 16,696 | 3, 3 |
| Monaco | 18,857 | 20,208 | 7, 10 |
| Two fifths apart from the rest, few zones | 34,418 | 61,403 | 7, 10 |
| A campus | 54,397 | 111,359 | 26, 52 |
| A campus in the part that is apart | 59,997 | 238,349 | 26, 117 |

On a busy machine the last one loaded in 22 s where it took 13 s, and 500 routes took 16 s where they took 10 s. So many copies
also brought out [zone-traffic-fails-release](bugs/zone-traffic-fails-release.md).

## What stays open

Two added segments can lead out of the area of a network other than the main one, and back into its zone. The car has forgotten
that network by then. The known issue `added-detour-opens-zone` showed it.

At a node of island B, a car that came from island A's network must keep out of A's zone. One that came from C, or started on B,
may need that zone to reach A. So B needs copies for every other network of the map, since the load cannot know which of them
traffic will join to it. One copy for all visitors keeps the zone shut but leaves the trip from C without a route, which is worse.
An exact fix would make copies as segments are added, and the index cannot gain vertices.

### What was tried, and why no exact fix can be fast

A car that an added segment brings into an area was made to count as having been on that area's network. That needs no copies, and shuts the zone.
`RandomZonesTest` then failed at its first seed: a trip from an island that needs the zone had no route.

Copies for every other network would not do either. A car may have driven on any set of the k networks, and each set shuts other zones, so a node needs 2^k copies.

Nor can a search at lookup time be both exact and fast. Take k islands, each with an open road x–y–w and a zone z–w, and let traffic close y–w.
A trip that has driven x to y may not drive z to w later, and either alone is allowed. Added segments can join these pieces into any acyclic graph.
Whether a trip has a route is then whether a path avoids k forbidden pairs, which is NP-complete (Gabow, Maheshwari and Osterweil, 1976).

So one of two promises must give for such trips: that no zone opens, or that none is cut off. Another rule could narrow the case, and was not built:
take a zone after an added segment only if there is no other route. It would mend the script, but not the same map with its open road closed, and every time in the index would need a second part.
