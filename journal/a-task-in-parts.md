# A task in parts

## The problem

[At two billion edges](where-the-time-goes.md#the-second-table), the longest shares of a run computed for 572 ms. Levels 8 to 11 had 366 of them, each a wide cell on one core while 200 others idled.

## Options

| Option | Verdict |
|---|---|
| A parallel kernel behind `Vectors` | Products are only a third of the task, in thousands of calls of 3 µs. The rest is reading, comparing and listing. |
| The whole incremental elimination as a kernel | That is Meridian's repair under another name, inside the runtime. |
| A cell's strips as tasks on several partitions | Each step would cost a commit and a hop, about as much as it saves, and the stored rows would change. |
| Threads, with a rule that parts must not race | A prototype did that. Nothing could check it, and rules would no longer be deterministic. |
| **Parts that the runtime proves apart** | Chosen. |

## The design

`out.inParts(list)` *means* a loop over the list. A node may run the parts at once only where nobody could tell.

- **The proof is a walk.** Before each call `Separation` visits every object that each part can reach. One that can change may be reached by one part only. `ReadOnlyInts` shares an array for reading.
  A part's only other way to an object is a static field, and [those are guarded](guarding-constants.md). An object of the JDK or the runtime ends the walk, and the parts run in order.
- **Only idle workers help.** The task's own thread takes part after part, so it never waits for a helper to begin. A helper leaves after its present part if any job is waiting. With no idle worker there is no walk either.
  The simulator's threads have no crew, so it runs the loop.
- **The guards hold.** A helper is watched as any task is. Its time and allocations are added to the task's, and a verdict on either stops both, with the memory's figures, so that an innocent task is still tried again. That retrial has no helpers.

`WideRepair` had one array for all arcs, so it was rebuilt around ownership. An `ArcBlock` owns the legs of four strips. Once a block's bands are settled, every later block takes them in, and the next one goes on to its own bands in the same part.
The clique's rows come last, three strips to a part.
