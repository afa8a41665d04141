# Zones behind zones

[The fewest zones](fewest-zones.md) has replaced this design.

A destination-only road may be used only to leave a trip's start or to reach its end. `LocalTraffic` does that with states
and no penalty: a car is leaving, through or arriving, and an arriving car stops when it is back on the open network. That had
two holes, which ended [zone-open-behind-zone](bugs/zone-open-behind-zone.md) and
[zone-shortcut-to-position](bugs/zone-shortcut-to-position.md).

## More than one network

| Option | Why not, or why |
|---|---|
| Every open piece is a network, and a car remembers the last | Untagged driveways and car parks make hundreds of pieces in one zone, and each would multiply the zone's states. |
| Remember it only through the next stretch of local roads | Zones are often tagged only at their entries, so the memory must survive the open roads inside. |
| **Split again** | `LocalTraffic` turns states into states, so it can run on its own result. |

Each later round looks at the states that are still off every network. In each separate part of those it takes the largest open
network that local roads meet at two nodes or more; one that they meet once cannot be cut short. The leaving and the arriving
copy of an island are separate parts, so each is split by itself. A round may double the states of its part, and a zone with many
small loops offers a new network for ever, so there are at most four rounds. [Phases by area](phases-by-area.md) has since
replaced these parts by areas of the map itself.

## A car that comes out of a zone

It cannot simply be stopped at the network's node. If restrictions ban a turn to every car on open roads, the zone is the only
way to what lies beyond. Dropping only the moves for which a network's car has the same or a freer state was not enough on paper:
when the open approach is the restricted one, the car from the zone is the freer, up to the next junction.

So it goes on as `PASSING` over segments that cars from the network can also take. It may not end there, even partway along
(`Copy.BY_DETOUR`), and it is dropped when it comes to a state that they reach too. On a segment that they cannot take, it is
arriving again.

## Cost

| Map | Vertices before | After |
|---|---|---|
| Andorra | 16,696 | 16,696 |
| Monaco | 18,247 | 18,243 |

On 900 random towns of 36 nodes, with 15% to 51% of the roads destination-only, no node or position was cut off.
`RandomMapsTest` runs 60 smaller ones.
