# A late return brought back a removed row

- **Found by** a model that read [the design](../handing-over.md), and then shown on three real nodes.
- **It showed** when a Java client was stopped in mid-take. One of its rows was removed, and another was written and taken. The client went on and cancelled its take, and both old rows were back.
- **Cause.** A late return filled any empty place. It could not tell the gap that its take had left from a later one.
- **Fix.** When a handover lapses, the partition notes each of its table rows with the handover's number (`engine.Vacancies`). Every removal of the row deletes the note: a client's, a task's or
  another take's, and also one that finds no row. A late return needs its own note. In runs that is decided as the return is admitted, so in order with the removals that wait.
  Writes need no hook, since a written row either stays or goes by a removal. So a late return now acts as if the take had not happened and the changes had.
- **Cost.** A small row for each row of a lapsed handover, for an hour. One lookup for each removal from a table. A task that removes a missing row at another partition now tells that partition.
- **Tests.** `HandoversTest.aLateReturnUndoesNoRemovalAndNoWrite` and `ofTwoLateReturns…`. The simulator's checker `Overwrites` had excused such rows, and no longer does.

## Why a read may still miss the tuple

Take two histories. In A, the reply arrives, the caller gets its tuple, and its process is cut off before it says so. In B, the cut comes a moment sooner, and the take is cancelled.
Until the cut ends, the cluster receives the same messages in both. Now another client reads the tuple, or a task needs its key.

| The cluster | Is wrong because |
|---|---|
| Shows the tuple | In A a take has returned it, and it can be consumed twice. |
| Shows none | In B no take returned it, so it is lost or was missing for a while. |
| Waits | The taker may be dead, and then one client's death stops the space for good. |

More messages before the caller gets the tuple only move the last one, whose loss the cluster cannot tell from a loss of its answer. So a keyless take must choose one fault. It waits for 3 s and
then shows none. In B it can then only choose between losing the tuple and returning it, and it returns it wherever that undoes nobody's change. What a task computed from the empty slot stays.
A key or a lease escapes this by letting the caller ask again.

## The definition

That proof assumes that a cancelled take never happened, and under that promise the missing tuple was listed as a wrong answer. The promise is now that the take becomes final after 3 s of silence,
and that a later return is a new write. History B is then a take, a read that finds nothing, and a write, which is a correct serial order. Reads behave as before.

- The write gives way to what has happened since: a table's row stays away if it was written or removed, and a merged bag's tuple is merged as the older one.
  Merging it as the newer one would be a plainer write, but under "the newest wins" it would undo an acknowledged write.
- The trace was wrong in one case. It showed a write of the old row when a newer one was in its place, though nothing was stored. Such a return is now marked void.
- `SerialReplay` believed any late return that the trace called void, and any that it did not. It now keeps its own record of taken rows (`TakenRows`). The trace lacks a client's removal of
  a row that was away, so for that it asks the clients' history.
- The metric is counted in the node's process, since a node's status and a partition's figures are frozen formats.
