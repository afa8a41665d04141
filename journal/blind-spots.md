# The simulator's blind spots

Outside tests found losses that no storm could reach. A model added three kinds of them, and ran over 25,000 fresh seeds as it went.

| Was missing | Now | Seen to catch |
|---|---|---|
| A start that is cut short | Where a storm crashes nodes in mid-step, three restarts in ten crash again in their first steps. | [A real bug](bugs/short-start-passes-for-lost-disk.md). |
| Two bad disks at once | The focus `losses` gives every group five replicas, and spoils two. Nine seeds in ten do. | A planted one, by which two emptied disks of five stop a group: 6 seeds of 60, against none of `disks`. |
| Two nodes lost for good | The same focus, in about a quarter of its seeds. | No fault was planted for this alone. |

Two remain. No storm spoils a majority, since the checkers cannot say what may then be lost; scripted tests do. And random programs' records do not grow; two fixed programs do, and are rolled back.

## What failed

| Seeds | What happened | Whose fault |
|---|---|---|
| 9801090, and probably 9312856 and 9810241 | [A watch lost events in a failover](bugs/watch-gap-after-failover.md). | The product's |
| 9500641, 9501360 | [An intact disk counted as lost](bugs/short-start-passes-for-lost-disk.md). 9502089 ended alike, and was not traced. | The product's |
| 9 of the first 3,000 with `losses` | The only space was dropped, so the control group shrank to three, and two of those were spoilt. An idle space now keeps it at five. | The simulator's |
| 3 of those | A drop rightly waited for two dead nodes that had only been drained. The operator now removes them. | The simulator's |
| 9511601, 9312636 | A machine counted as repaired once it had joined anew, while groups still counted on its old id. That id must now have left the map. | The simulator's |
| 9401081 | A disk counted as repaired before it had saved that. Its log must now be synced. | The simulator's |
| 9301349 | A machine that got back its removed self's folder served for a moment before it left. The check expected it to leave at once. | The simulator's |
| 9303412, 9800830 | Two deploys met after an accepted loss, and one was rightly told to try again. It now does, but only if there is such a rival. | The simulator's |
| 9510114 | The reply with a job's first counted lease overtook that with an uncounted one. Only that order of overlapping calls is now allowed. | The checker's |

The seeds are of commits in between, and do something else now.
