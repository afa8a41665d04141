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
A task that was helped also has its rows' patches written and applied on idle cores. That was a tenth of a leader's time, and was not timed alone.

## The roofline

On the Xeon used here one port takes minimums of 512 bits, so a core does 16 min-plus steps a cycle, and a middle of a tile takes 64 cycles. The cell of level 9 has 1.7 billion triangles, or about 40 ms.
In a run of 20,000 updates the bounds leave about 120 million, or 3 ms. Reading its 15 MB once and its children's changed tiles takes 3 to 5 more. **The floor is about 8 ms on one core, and the task takes 34.**
The profile of all levels is flat: a quarter is products, at about half their peak, a sixth is copying stored times, and nothing else is over a twentieth.

## What each step gains

A third of `generated:2000000000:31`, levels 5 to 9, once compiled: the chain of longest tasks in ms. Builds on one core ran side by side, once each. All checksums agree.

| | Runs of 70,000 | Of 20,000 |
|---|--:|--:|
| Before | 266 | 153 |
| In blocks, on one core | 264 | **167** |
| The same on four | 112 | 65 |
| Sifting middles, on one core; its parent took 255 and 154 then | 251 | 140 |

The whole top, in ten runs of 70,000 on a virtual EPYC. Each is one run of `replay-top`, with its compiling; the last two ran side by side.

| Longest task, ms | Level 5 | 6 | 7 | 8 | 9 | 10 | 11 | The chain | All tasks |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Before | 44 | 51 | 54 | 74 | 100 | 117 | 77 | 517 | 3,882 |
| Now, with one core | 48 | 52 | 47 | 60 | 94 | 102 | 79 | 482 | 3,846 |
| Now, with four | 43 | 25 | 30 | 29 | 41 | 45 | 42 | **255** | 2,236 |

## On real nodes

The same top on six nodes of five cores under `tools/noisy.py --steal 0`, with links of 1 Gbit/s: `replay-top --partitions 256 --rate 200000 --seconds 35`, three runs each in turn.
The builds differ by this, [the repeats](lines-that-repeat.md) and [the announcement](announcing-a-run-as-it-ends.md). Every arc came back to its first time. The timeline's figures are means of the last 20 s.

| ms | Before | With all three |
|---|---|---|
| Write to announcement, p50 | 3,578, 2,624, 2,403 | 2,294, 1,886, 1,844 |
| p99 | 5,060, 6,374, 3,480 | 3,143, 2,667, 2,292 |
| Levels 6 to 11 | 1,815, 1,424, 1,307 | 1,257, 1,126, 1,043 |
| Their longest shares' time in batches | 1,066, 820, 761 | 814, 767, 720 |
| The same on the leader's own core | 737, 627, 599 | 562, 539, 513 |
| Their last commits | 512, 334, 320 | 203, 110, 107 |
| Their bytes, MB | 8.3, 6.5, 6.2 | 1.3, 1.0, 1.0 |
| The announcement | 299, 225, 178 | 100, 68, 78 |

**Most of that gain is the bytes', and the parts gained only a twentieth.** These six nodes did the work that forty share at full size, and also had the relays and the driver on their cores.
So few workers can have been idle, though that was not counted. It does not show what parts gain on idle nodes. Runs were also smaller with the changes, which flatters their time in batches:
there were two fifths more of them, and the host's processor time was 10% higher.

## Wrong guesses, and what stands in the way

- **The first blocks were a fifth slower on one core.** `ReadOnlyInts` was one class with a branch, so no loop over one was compiled well. Two classes, and choosing middles once for each tile with `Vectors.atMost`, won that back.
- **Sifting was to remove four fifths of the products.** A middle is dropped if it never beats the most promising one (`Vectors.minPlusMargins`). That drops 80% in the arcs of level 9 and 60% in its clique, but under 20% at level 5.
  A tile probably has several best middles there, and no one of them beats the rest. Sifting now rests for three tiles where it has not paid.
- **Four cores give 2 to 2.7 times.** Unfolding and noting the children's shifts, the first block, joining the lists and the walk are on one core. The walk is about 0.6 ms a task. The root has no clique, and its last steps have one or two parts.
- The limit of 110 ms for a whole run needs a task that does not read its whole cell. That takes bounds which are stored with the rows, and was not built.
