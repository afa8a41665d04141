# Refunds fire before earlier sales while a disk is full

**This is open.** A fix was made, and was undone before the release because it stopped ordinary programs for good.

- **Found by** the project's outside check, [in a rehearsal](../rehearsing-the-last-check.md).
- **How it shows.** Eight sales at one key were confirmed as a disk filled. Eight later refunds, which count in the same row, fired before seven of them. The simulator shows the same with full disks under another partition.
- **Cause.** A held task's rule moves to a lane of its own, and every other rule passes it, since any might be what makes room. 0.5.0 does the same, and its internals say so.
- **Test.** `KeyOrderTest.knownIssueATaskThatWaitsForAFullDiskIsOvertakenByARuleThatSharesItsRows`, which is expected to fail.

## The fix that was undone

In 065f71f4 a key had one lane. While a task in it was held, the first task of each other rule was tried. It committed if it consumed the older tasks' outputs, if it cleared out other keys, or if the rules had no type in common. Otherwise it waited.
That mended the test. Two models then checked it on real processes, and within twenty minutes had four programs that 0.5.0 finishes and that now waited for good, with no fault:

| The later task that would have made room | Why it waited |
|---|---|
| It takes the held rule's outputs as an input. | Only consumers of triggers were excused. 1d7bb51c mended this one. |
| A timer removes old rows at the writer's key. | Removals at the same key never passed, lest a cancellation overtake its order. |
| Its own triggers are what fills the space. | A task's trigger did not count as room that it frees. |
| It is a stage of a pipeline of four rules that would end empty. | The same. The pipeline stopped after one job of 6,000. |

Each exception that ends a deadlock gives some of the order back, and nothing says when the list is whole: a task that frees nothing may enable one that does. A space that stops in plain use is worse than an order that changes when room runs out.

**The narrower fix.** The order now holds [while a task only waits out a burst](burst-reorders-a-key.md). A full disk cannot be treated so: removing tuples frees a disk too, so the same four programs would wait on one.
