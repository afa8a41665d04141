# One reading of an edge, and leftovers that outlive their loader

An edge has a loaded weight, a live weight and perhaps a closure. The list of traffic, the hand-over, the leftovers and the read-back each
guessed that state from "the weight differs from the loaded one", where -1 means absent, closed or a speed of 0. Each guessed otherwise.

## The design

- **`EdgeState` is the one reading.** It needs a fact that was not stored: whether traffic has *stated* the live weight, where that is the loaded
  one or -1. `Weights.stated` has a bit for each slot, and is empty in most cells. A bit stays until `reset`, so it changes once for an edge.
- **Cells forward states, not rows.** After a row, a handed-over cell sends the rows that make the edge so whatever it was. A row therefore means
  the same before and after the hand-over.
- **A release without a file leaves added edges to traffic.** They are still in the graph that is cut, so the index suits them and the budget starts
  afresh. The loader then *unloads* them, and the hand-over brings back those that still exist.
- **The space knows what is owed.** The switch writes an `Unreported` row, and the retired cells keep their successors. `Settlement` works out the
  leftovers from those alone, saves them, and only then removes the row. The timer deletes no map that has one, and each release first settles any.

## What was considered and dropped

- A list of stated edges beside the closures: 16 bytes for each edge of a feed that reports free flow, where the index takes 33.
- Leaving added edges out of the graph that is read back: they would widen the new cells as they did the old, and the budget would have to be carried too.
- Removing, at the hand-over, the read-back edges that the old cell has lost. That mends one window, and `reset` would still change its meaning afterwards.
- Writing leftovers before the switch: traffic goes on until it. Writing them from the rules: a cell does not know the ids of its edges' far ends.
- A nested record cannot gain a field, nor a sealed type a case. So "the graph is the same" is an empty `Successors.counts`, and a loader's turn is in `Steer`.

## Cost

None of this was measured.

- On the main job's path, each row costs one more search for its slot. A cell's row is written whole, as for a closure, the first time that an edge gets
  its loaded weight or a speed of 0, and at its `reset`.
- A retired map also keeps its successors, which it held during the build. After a loader that stopped, it stays until the next release, and so does the
  second commit of writes with idempotency keys.
- The leftovers read those shapes of the new map that were sent traffic, where they read the loader's own graph.
- `Weights`, `Releases` and `Steer` gain a field, so the first service or load upgrades the rules of a 0.3.0 space.
