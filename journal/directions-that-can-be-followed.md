# Directions that a driver can follow

Four bugs had one cause: directions were silent by default, and spoke only where a listed case applied. Each case tested one stand-in,
such as the straightest rival alone, a name, one segment's bearing, or a count of nodes.

**The invariant.** A driver who sees the roads, and is given only the steps, drives the route.

- `Maneuver` is silent only if the route's road is plainly the way on against every other road that the car may take.
- `Lookout` finds those roads, and treats nodes within half a metre as one junction.
- `Roundabouts` counts roads in the order in which a driver passes them.

`RandomJunctionsTest` has three drivers for a junction where nothing is said. One goes straight on, one follows the name, and one keeps to the greater roads.
All must end on the route. It found two faults in the first version: a service road with the street's own name was taken for a driveway, and the side of a merge depended on the order of the stored arms.

## Options that were left

- Wider angles would announce every driveway.
- Mending the stored bearings would leave maps that are already loaded wrong.
- A car that leaves a roundabout by the node where it entered may want the road just behind its own. The route has no lap then. Calling that a plain turn would send the driver against the traffic, so it is counted as one of the last exits.

## Cost

Steps in the same 1,200 random trips on each map:

| Map | Before | After |
|---|---|---|
| Monaco | 16,831 | 17,458 |
| Andorra | 33,111 | 33,622 |
| Utrecht | 21,473 | 21,828 |

Working out a route's steps takes three to four times as long, because the far node of every side road is looked up. That was 0.5 to 2.1 ms a route, in one cold process on a busy machine. Routes without `steps=true` pay nothing.
