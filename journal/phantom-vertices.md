# Vertices that do not exist

A token with the role `write` can add an edge to any name. The cell that keeps the edge cannot tell whether its far end exists. The far end's home can, but in a space with tiers it may not answer, since tuples flow only forwards.

| Design | Verdict |
|---|---|
| Send the edge back, as 0.6.0 did | The task fails between tiers, and lookups stop. |
| A census of cells in each tier | Stored maps have none, and a made-up name may lie in any tier whatever its level says, so it would need every cell. |
| A service removes such edges | For a run or two, lookups would be wrong or refused, and a feed could keep that up. |
| Treat the name as a vertex without an id, and leave it out of paths | Two rows would make a shortcut that no list of traffic shows. Lengths and directions would need to bridge it. |
| **Never eliminate it, and have lookups ignore it** | Chosen. |

A cell now owns a vertex from further down only if a `Lift` from its home has vouched for it. That needs nothing stored: what a cell owns or has lifted already counts as vouched, and a child sends its `Lift` after its new boundary.
A made-up name so floats up to the root's boundary, where nothing else but sources lies. That is the whole list of phantoms, and a view reads it once.

**Wrong guesses.** I thought that a vertex which nobody eliminates could carry no route. But two climbs meet on any vertex of a cell, boundary included, so each sweep must clear the phantoms' labels.
In open cells I first just skipped a phantom when its turn came. A clique queues only its least label, so that lost the rest, and seed 49 of `PhantomsTest` gave a table a time that was 2 too long. It is now settled as unreachable.

**Cost.** Each sweep tests whether the list is empty, and a view's first lookup needs the root's shape. Neither has been timed.
