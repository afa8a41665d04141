# A small node that caught up passed its account by 1%

**Found by** `FullNodeTest`, once another change had shifted its timing.

**How it showed.** After a power cut, a node with 100 replicas and an eighth of its partners' heap took one state too many. Shifting the moment of the cut showed it passing its last line in 10 of 42 runs.

**Cause.** A replica counted as its leader's size until its machine had been *given* the entries, and as its own size from then on. In the moment before the machine had applied them, another replica was promised their room.

**Wrong guesses.** Images of small states that come without a size, and an image that goes on after its replica was outgrown. Mending both changed no run, and a trace of each weighing showed the cause at once.

**The fix.** The leader's size counts until the machine has said that it has applied that far. Then 0 of 36 runs passed the line.

**Test.** `FullNodeTest.aSmallNodeCountsEntriesThatItsMachinesHaveYetToApply`.

**Cost.** One more job for each catch-up.
