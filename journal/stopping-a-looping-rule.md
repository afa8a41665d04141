# Stopping a rule that loops

## Problem

A partition runs its tasks one after another, and Java cannot stop a thread. A rule that loops would
hold its partition for ever; restarting the node only moves the loop to the next leader. So checks
go into the program's bytecode at deploy. But Meridian's rules are tight loops over arrays, and the
checks must not slow them.

## Options

Nanoseconds an iteration, best of 25, C2, AMD EPYC, JDK 25. The vector loop is
`t[j] = min(t[j], c + w[j])`; the scalar one steps a generator and counts into a table.

| Check at each back edge | Vector loop | Scalar loop |
|---|---|---|
| None | 0.08 | 0.61 |
| A counter reached through a thread-local | 2.78 | 3.00 |
| A volatile flag | 0.51 | 0.93 |
| **An `invokedynamic` on a mutable call site** | **0.07** | **0.60** |

The first plan was the flag, with an analysis to leave innermost counted loops alone. The call site
needs no such analysis. Its target is an empty method, which the compiler inlines to nothing, under
C1 too (1.53 against 1.49 ns). When a task overruns, the watchdog changes the target, and the JVM
throws away the compiled code even in the middle of the loop. Each program has its own site, so one
space's bad rule does not deoptimize another's. The price is that the guilty program runs with the
counter's speed for the next ten seconds, and is then compiled again.

The counter remains for the simulator, where a loop must stop at the same step on every replay.

A surprise on the way: the first vector loop, with `w[o + j]`, ran at 0.47 ns with no checks at all.
JDK 25 does not vectorize it, because the two `int[]` might be the same array.

## Details that matter

- The limit is thread CPU time. With wall time, a paused or starved process would park good tasks.
  The watchdog reads the clock only after it has seen the same task on two ticks, so starting and
  ending a task is a counter and one plain store.
- `catch (Throwable t)` or `finally { return; }` could swallow the error and commit half a task.
  Each handler gets an earlier entry in the exception table that throws `VirtualMachineError` on.
  That covers stack overflow and lack of memory too.
- Static initializers all run at load, under the budget. One that failed inside a task would leave
  its class broken in that process alone.
- A single long call into the JDK has no checks in it, and cannot be stopped.

## The loop that fills the heap

`while (true) list.add(x)` exhausts a heap long before five seconds, and nodes ran with
`ExitOnOutOfMemoryError`, so such a task would have stopped one leader after another. Four hoards
were tried on one node: small arrays, one growing `ArrayList`, a `StringBuilder` and a `HashMap`.

The watchdog now asks for a collection when a long task has allocated a sixth of the heap and the
heap has grown by as much, and stops the task if the growth is still there. Counting allocation
alone would park honest tasks that only make garbage. That was not enough:

| Node's memory | Hoards that stopped the node, of 4 |
|---|---|
| 120 MB | 2 |
| 600 MB | 1 |
| 2,500 MB | 1 |
| 6,000 MB | 0 |

Above 120 MB the misses were a single array doubling, where the request that fails comes before the
heap looks full. That error reaches only the task's thread, so the flag went, and the task is parked
with it; the node's own threads still stop the node on any error. After that, 8 of 8 hoards at 600
and 2,500 MB were parked. At 120 MB the small arrays still fill the heap between two ticks and stop
the node. A faster tick would cost too much with 1,000 such nodes on one machine. Tasks there
now [count their own allocations](reading-against-the-documentation.md#hoarding-on-the-smallest-nodes).
