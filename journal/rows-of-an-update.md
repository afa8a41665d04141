# The rows of an update

**Problem.** Finding, decoding and copying rows took 5 µs of an update against a floor of 1, and making and applying patches 9 more, with [no part over a sixth of the whole](what-an-update-still-costs.md).

## What was changed

One profile before and one after, of 12 s each: 20 million edges, 80,000 updates a second, three nodes and a service on six Xeon cores. Each change has frames of its own, so its gain is read from those.
The second run had the longer pace, and code that had not changed took 0.83 times as long in it. The first column is scaled by that.

| µs an update | Before | After | What changed |
|---|--:|--:|---|
| Storing a cell's changed times | 0.55 | 0.22 | `setWhere` takes a task's marks and values as two copies, where each word was a call. |
| Opening, decoding and copying rows | 3.3 | 3.1 | A row of up to 16 KB has one byte of each cache line read first, so that its misses overlap. This is within the noise. |
| Finding a row again before its patch | 0.14 | 0 | An open row knows that its bytes are the store's. |
| Counting fired tasks for admission | 0.12 | 0 | It was a stream over all rules in every batch, and 0.9 µs at a fifth of the load. |
| The mirror's patching | 1.1 | 0.9 | Rows from 1 KB, and not 16, are patched in their arrays, and share those that the patch leaves alone. |
| The service's young collections | 3.8 | 3.1 | A changed row is about seven objects, where it was twelve. This heap was small, and collected twice a second. |

Together that is under 2 µs. The pace of 400 ms gives about 4, and [even checkpoints](checkpoints-in-step.md) none, though they gave the most rate.

## What was weighed, and not built

These gains are estimates from the same profile.

| Idea | Gain, µs | Why not |
|---|--:|---|
| Keep shapes decoded | 1.0 | A rule may change the arrays of a row that it has read, so no two tasks can share them. They would also take 3.5 times their packed size. |
| Unpack shapes into scratch arrays | 0.4 | It saves 3.5 µs of new arrays for each leaf, but an outline and nine arrays cost half of that. Shapes would be longer than their contents. |
| Patches as a mask for each cache line, applied as vectors | 0.7 | Two followers take 1.9 µs for 100 words in 27 cold lines, which is within twice their floor already. |
| Followers apply patches only when a row is read | under 1 | Amounts add up, so no patch replaces another. A new leader would begin with all of that work. |
| Name a push's keys straight from the journal | 0.35 | It would also name rows that another fork had patched. |
| Keep the journal's blocks out of the young generation | 0.7 | Versions are kept for seconds, so the collector copies every patch twice. Blocks large enough to be left alone would be memory that no account holds. |

**The wrong guess** was that one redesign would halve this. A task takes about 100 µs in all five places where it shows, in some thirty steps, and the largest is 7 µs.
What would halve it is fewer tasks or fewer changed words, which are the index's and the traffic's.
