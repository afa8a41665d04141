# A search inside a search

## The symptom

While the services [were overloaded at two billion edges](../where-the-time-goes.md#the-fourth-run), nine of them answered ten lookups with a 500: "no arc gives vertex 260 of cell 465350995392 its time 111442". All ten wanted a path. No earlier run had one.

## The cause

The first guess was a mirror that had mixed two versions, since those services were far behind. But the check compares a step's labels with the very rows from which they were made, and rows never change. So the labels had changed.

Labels lie in arrays that belong to the thread. A search that asks another region's service stands in for the network's thread, to save a waking. That also runs the timers that are due, and declines other lookups' questions to a service that is late or down.
A declined lookup goes on to `Cover`, and can begin its search at once, on the same thread and in the same arrays. This path was found by reading; the stacks show only that the searches were of the kind that asks.

With a path, retracing the labels failed. **Without one, the answer was a wrong time.** Nine lookups in ten want no path, so that run probably gave some tens of wrong answers among 284 million, and none was among the 1,643 checked. 0.6.0 has the same arrays and stands in too, so it probably has this bug.

## The fix

| Option | Verdict |
|---|---|
| Do not stand in | Ends this path only. Completing or awaiting a future can run other lookups' steps too. |
| Lend the arrays, and take them back when a search ends | Complete, but every kind of search would need a scope, on the hottest path. |
| **A search that may wait has its own arrays** | Chosen. Most run on a new virtual thread, which had new arrays anyway. A search that may not wait is abandoned before it asks anything. |

`NestedSearchTest` runs another lookup at each read of a cell. Before the fix it got 555 for a route of 390, and an exception with a path. The fix has not run on many machines, and its cost was not measured.

## The check

Another such path would again give wrong times in silence. So a climb now takes a number with its thread's arrays, and compares it whenever it uses its labels. One that has lost them fails with a 500.
That is one comparison for each cell. `NestedSearchTest.aSearchThatLosesItsArraysFailsAndGivesNoWrongAnswer` nests lookups in tables that deny that they wait.
