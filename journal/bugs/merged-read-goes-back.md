# A keyed read of a merged bag missed the output of a task that had been seen

**Found by** an outside test of runs and snapshots, by a model.

**How it showed.** One task counted a visit in a row, and emitted it to a merged counter on another partition. A client read 3 in the row, and then 2 in the counter: in
400 of 406 reads when the counter's partition was busy.

**Cause.** In a free-running space, `read` took any match at the key's leader as its answer. That is right for a plain bag, where a tuple on its way changes no other. A merged tuple
is changed by what is still in a channel.

**Fix.** `Types.needsSnapshot` treats a merged bag as it treats any bag in runs. A read, waiting or not, is answered from a fresh snapshot. A take first waits for a fresh version,
by which all that was on its way has been merged. A client may not have heard yet that a deploy has given the bag a merge. Its read is made again when the reply names a newer
program. Its take cannot be, so that one may still get a tuple without what was on its way, which then arrives as a new tuple.

**Cost.** Each such read or take costs a snapshot, about five writes' time in the simulator, and [stills the space's tasks](../a-cut-waits-for-all.md) for part of it. It now waits while
any partition lacks its majority. No cheaper way is right, since only the senders know what is on its way. A counter that must be read often and cheaply belongs in a table.

**Test.** `CutsTest.aMergedTupleHasTheOutputsOfEveryTaskThatWasSeenBefore`, for a read, a waiting read and a take; `…aClientThatHasNotHeardOfAMerge…`; `sim/run --focus snapshots`.
