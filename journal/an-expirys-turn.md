# An expiry's turn

## The problem

[Rows that expire](rows-that-expire.md) had a path of their own, beside those of writes and tasks. Testers of 0.7.0 found ten bugs on it. It [passed confirmed writes](bugs/expiry-passes-confirmed-write.md), and ran the program's code [without a batch's limits](bugs/expiry-of-large-rows-ends-nodes.md).
The aim: a row expires only after all that was confirmed before its deadline has taken effect.

## In runs

| Option | Verdict |
|---|---|
| File the list behind the writes of the partition's next run | A lagging tier's write may be for a later run, and all edits enter before a run's first task. Not built. |
| Ask for a write's run, wait until that is admitted, and then file for the next | Right, but the wait is state that a new leader loses, and something must make the first run happen. Not built. |
| **Ask for a write's run, and file under the one after it** | Chosen. The inbox already keeps edits for later runs, in any tier and in 0.7.0, and an inbox that is not empty asks for runs. |

A run must not wait for room or for a rest, since only its own tasks may make room. So it drops what it cannot do, and the walk goes back.
Filing everything again each time would be quadratic, so the next round has twice the rows that the run took.

## Without runs

A row waits behind the same fence as a write. A write does not wait for merged triggers or those with a priority, but a heartbeat is a natural merged bag. So the row also waits until no such trigger of a rule that names its table may have a task at its key.

Passing over a contested row until the next walk would have been simpler. But a key with steady triggers has one in nearly every batch, so its rows would never go.

A trigger at another key is not awaited. That would need the whole space to be quiet, which a busy one never is.

## Where a walk begins

Each deploy, pause or new leader began the walk anew, so the end of a large table might never be reached. Storing the place would need a new format. The first walk now begins at a fraction of the table that follows from the term and the revision, in steps of the golden ratio.

## A suspicion that was wrong

By reading, a move did not respect a task that holds the bag's key to read it with `all`. No such task can exist: a program whose expiry fills such a bag does not load. `ExpiryOrderTest` now says so.

## Measured

Three nodes shared four cores of a busy machine, with six partitions and a million small rows, all due. The time is from `resume` until the table was empty. Each release ran twice, in turns.

| Seconds | 0.7.0 | Now |
|---|--:|--:|
| Deleting, free-running | 2.3, 2.8 | 3.0, 2.9 |
| Moving, free-running | 3.9, 4.1 | 5.1, 5.2 |
| Deleting, in runs | 2.6, 2.8 | 2.7, 2.7 |
| Moving, in runs | 3.2, 4.1 | 5.3, 4.2 |

So moving takes about a quarter longer. A full space that had kept 94% of its 4,660 overdue rows after 115 s now has none after 5 s.
