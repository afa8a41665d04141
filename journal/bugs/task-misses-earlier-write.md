# In runs, a task saw a write without one that had been acknowledged earlier

**Found** by the author of [the cuts](../a-cut-waits-for-all.md), who chose to keep saving writes, and again by a model that compared the manual with its promises.

**It showed** on five real nodes that split into three and two, each side with some partition's majority. A run began on partition 0's side. A new price was acknowledged there for run 15.
Only then was an order written on the other side, which had not heard of run 14 and so gave it that one. After the split its rule billed the old price, and the bill stayed.

**Cause.** A leader stopped keeping its answers a second after its cut, and tore the run. That hides the run from readers, but not from its own tasks.

**Fix.** In runs, a tear lets out every answer except those to writes, removals and completions. They wait until the cut has passed all partitions of the tier. So whoever holds an
acknowledgement for run *n* + 1 knows that no partition can still give out run *n*. After 3 s the leader refuses new ones, names the cause, and spares their leases. A new leader's
second of waiting for its parent is no longer needed, and is gone.

**On the way.** The tear had also covered a lost word that a cut has passed. A tier that has ended a run is not told so while a later tier is behind, and its writes would have waited for
that tier. The coordinator now repeats its probes then too, every 200 ms. `CutsTest.lostNewsOfACutHoldsUpNoWriteWhileALaterTierIsStuck` shows it.

**Weighed.** Two partitions that cannot hear each other agree on a write's run only if one stops acknowledging, or if no task starts before they have met.

| Idea | Why not |
|---|---|
| The partition that is cut off stops, by a lease from partition 0 | Clocks would decide the order, and the loss of partition 0 would still stop all writes. |
| It puts its doubtful writes into the next run | Some came before writes that the others' tasks have already seen, and it cannot tell which. |
| No task starts until the cut is known to be whole | That keeps writes going, but adds two round trips to every run, and needs a way to abandon one. Not built. |

**Cost.** Availability. If a run begins while a partition lacks its majority, its tier takes no write until it is back; in a joint run, no tier does. Before, they were saved, though no run could end.
That holds for Meridian's traffic too. A write that came in the first 3 s ends as unknown, and its error blames the node that keeps the answer. A write also waits out a partition that takes over a second to begin a run. With all partitions well, no answer leaves later than before; speed was not measured.

**Test.** `CutsTest.aSilentPartitionGivesNoWriteAnEarlierRunThanOneThatWasAcknowledged` and `whileARunCannotBeginWritesAreRefusedWithTheCauseAndLeasesCanBeRenewed`.
The first replaces a test that covered only a new leader. Another demanded that writes in runs go on after a second, and now demands that they wait.
A case of `NewLifeTest` lost a partition's reports along with its grant, and now loses only the rest. And the test of a thousand partitions needed luck for each of its four runs to end amid moves, which pause after a death; it now goes on until four have.
