# A `Change` that is written at a node overtakes an earlier row

**Mended in part.** **Found by** a reading of the project's own records, and then shown by an outside test, by a model. `tools/known-issues/direct-change-overtakes.py` shows what is left.

**How it shows.** A weight is saved through a service, and then a handmade `Change` closes the same edge at a node. The edge ends up open.

**Cause.** The weight waits at its [door](../doors.md) until the run begins, while the `Change` is in the cell's bag at once.

**No rule can mend it.** If both are in one run, the cell finds the same two tuples in the same order, whichever was saved first. Applying the door's rows first would only make the opposite case wrong. So the write must be refused.

**What is mended.** In a space that was made with doors, a `write` token may no longer write a bare `Change`. Services never do so there. `OpenRecordsTest` tests it. It takes effect with the rules that `cluster finalize` brings.

**What is left.**

- An `admin`, or anybody on a cluster without credentials, may write any tuple. A program cannot refuse them one that its rules emit too, and the loader's trial runs write bare changes.
- A space that gained its doors later stays open, since services write bare changes for its earlier maps, and again after a restore on other partitions.
