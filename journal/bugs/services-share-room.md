# Several services count on the same room

**Open.** **Found by** reading, by a model, and then shown on real processes.

**How it shows.** On a node of 256 MB, three services each took the most far edges that they would, for one run. The run stopped for lack of room, and lookups got 503.
One such request alone passes. `tools/known-issues/services-share-room.py` keeps the run open with a paused rule; requests that come together need none.

Since [a rebuild's memory is estimated higher](repair-parked-for-memory.md), three services no longer suffice, and the script has nine. The cause is the same.

**Cause.** `GrowthBudget` knows what the nodes hold, and what its own service has let in since.

**Designs, none built.**

| Design | What it lacks |
|---|---|
| Each service keeps to a share of the room | Nobody knows how many there are, and one alone would refuse what fits. |
| Services take turns, by a write under an idempotency key that only one can make | One that dies in its turn holds it for ten minutes. |
| A service writes its claim in a new table, and reads the others' before it saves | It looks right, but needs new rules in every space, a run more for each such request, and a fence for a service that is frozen past its claim. Drafts could not go ahead. |

**Also seen.** A node of 128 MB ended in the commit of a repair, after one service's edges. That was probably the low estimate.
