# A map that 0.4.0 loaded sent trips through a zone

**Invariant.** On such a map no answer follows a route that leaves an open road for a zone, when open roads lead on from there to where the route next enters a zone, or ends.

Rejecting new rows had left two cases. One was segments that 0.4.0 had added, or that a service of 0.4.0 adds during a rolling upgrade. The other needs no added segment:
a part of the map with only one-way streets, as in `second-one-way-source-opens-zone`.

[The fewest zones](../fewest-zones.md) had assumed that an old map's labels do not say which roads are destination-only. They do, together with the edges.
0.4.0 gave every node a copy for through traffic, and that copy's edge leads to an arriving copy exactly on such a road.

| Considered | Why not, or why |
|---|---|
| Give the right route | The index lacks the copies that it needs. Tables and reach sets would need a plain search of the whole map. |
| Refuse the whole map while it has an added segment near a zone | It misses the one-way streets, and one segment on an island would stop a country during the upgrade. |
| Refuse every trip with an end off the main network | It refuses every driveway behind a zone, and nearly all of those trips are right. |
| **Check the path, and refuse only a wrong one** | `OldZones` unpacks the path if an end is near a zone. If the path leaves an open road for a zone, it searches for an open way round from both sides. |

A refusal is 409 `reload_map`. Closed roads count as open in that search, as they did in 0.4.0's rule.

## Measured

0.4.0 loaded 80 random islands of 16 nodes, with zones and one-way streets, and added up to three segments to each of 40. A script judged 0.4.0's paths by the map's tags.
Of 7,426 routes it found 49 wrong. This build refused those 49, and no other.

On Monaco and Utrecht, as 0.4.0 loaded them, nothing was refused in 500,000 pairs and 30 unlimited reach sets each. The check has a price until the map is loaded again:

| Median over HTTP, ms: 0.4.0, then this build | Table of 100 by 100 | Reach set of the whole map |
|---|---|---|
| Monaco | 21, 90 | 20, 86 |
| Utrecht | 18, 138 | 26, 270 |

A map without zones has the same mark as an old one. Its lookups read a few more labels, and one from an origin always unpacks its path.
