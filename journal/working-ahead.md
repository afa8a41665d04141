# Letting a partition start when its own senders are done

## The problem

A tier began a run when the tier before had ended it. So a run took the sum of each tier's slowest partition, and a different one is slowest in each: a larger cell, or a machine that is losing time.
A cell needs only its own children. A model of the runs on many machines gave 735 / 1,233 ms of freshness (p50 / p99) with barriers and 620 / 941 without, at two billion edges.

## The design

Ending a run is left just as it was. Only the start of work moves, and that is a guess which nothing relies on.

1. A later tier *enters* run *v* **ahead** once it has ended *v* − 1, the tier before has entered *v*, and every partition of tier 0 has made the cut. The coordinator logs that first.
2. When a partition has nothing left in a run, it sends a mark (`Message.Done`) on each channel to a later tier that it has used in the last eight runs. The mark has the channel's count.
3. A partition that has the marks of all who marked the last run takes them for an opening, accepts those chunks, and runs its tasks (`EndMarks`).
4. The real opening comes when the tier before has ended, and *seals* the run. It is not logged, as a later stage is not. Every partition must report again after it.

A lost mark costs the wait for the seal. A sender that was not expected costs a second task, in the same run.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where is a mark? | In a message of its own. | In the last chunk, as first designed. A sender does not know that a chunk is its last when it seals it, and an idle channel would need an empty chunk, which is logged on both sides. |
| Whom does a partition wait for? | Those that sent in the last eight runs. | Those of the last run. Under a light load most cells would then run twice. |
| Do reports from before the seal count? | Never. | Unless the partition is owed a chunk, as between stages. That spares idle partitions a report, but it is a second argument to keep true. |
| Is the seal logged? | No. | Logging it gives today's safety for nothing, but puts the slowest commit of every tier back into a chain. |
| What does a partition do while it waits? | It accepts what cannot wait and starts no task, as in a deploy's pause. | Accepting nothing, as before a stage's opening. A full channel would then keep its sender from ending, and the seal would never come. |
| How far apart are runs? | `Spacing` times a tier from its seal. | Each tier's longest working time, from the reports. The time since the seal needs no new field and corrects itself: if runs queue, no work is done ahead, and it grows to what it was. |
| A run policy behind one interface first? | No. | It was planned, for fear that every branch would triple. The change has about a dozen conditions, since the seal is the old opening. |

## Traps

- **A deposed leader can report without a commit** after an unlogged step. It is stopped only by a seal that names a chunk which it lacks. But a sender forgot a due once it was acknowledged, so a new coordinator might not name it.
  A due to a later tier now stays for eight runs, or as many as there are tiers, which is more than any tier can lag. The same list says whom to mark. Found by thought.
- **A seal is no change of stage for a sender.** It may not have reported its dues yet, so it drops none. Found by thought.
- **A tier that has entered a run gives its writes the next.** So it may not enter while a partition of tier 0 can still give them this one. Found by reading `WriteOrder`.
- **`all()` is refused in such a program.** I had thought that needless, since no other tier may emit to a bag that is read with `all`. But a deploy in mid-run can lift that ban, and the earlier tier then adds to a bag that a later one has seen whole.
  Seed 7001404 of `--focus ahead` showed it, and was the only failure in 1,700.

## What the tests see

Each guard was taken out in turn, under 200 storms of `--focus ahead` and under `WorkingAheadTest`.

| Planted bug | Storms that fail | Scripts |
|---|--:|---|
| The seal names no chunk of an earlier tier | 3 of the first 48 | Planted for good in `aSealThatNamesNothingIsCaught` |
| A tier ends without its seal | 1 | `anUnexpectedSenderCosts…` |
| A chunk of a later run is taken in | 0 | `aChunkOfTheNextRunWaits…` |
| A tier enters before the cut has passed | 0 | `noTierGoesAheadOfACut…` |
| The seal drops what was deferred before it | 0 | `aSealKeepsWhatWasDeferred…` |
| Dues to later tiers are dropped once acknowledged | 0 | `aSenderNamesAnAcknowledgedChunk…`, which checks the guard and not the history that needs it |
| A report from before the seal counts | 0 | None. A partition that is owed a chunk must report again anyway, so this guard is a second line. |

**The storms are weak here,** since they have few runs in flight and seldom fill a channel. The scripts were written after they had missed these.

## What it gains

**Nothing that could be shown, on a short graph.** Eight nodes of three cores ran under `tools/noisy.py --steal 0.08`, on an otherwise idle EPYC: `generated:20000000:7` in 64 partitions, 120,000 updates and 2,000 lookups a second,
35 s after a warm-up of 25. The builds took turns, and differ only in Meridian's declaration. All 36 checked answers were exact.

| ms | Without | With |
|---|---|---|
| Freshness p50 | 440, 397, 410 | 391, 414, 430 |
| Freshness p99 | 1,032, 746, 729 | 774, 639, 1,057 |
| Acknowledgements p50 | 36, 32, 33 | 37, 35, 44 |
| Acknowledgements p99 | 122, 84, 114 | 165, 97, 222 |

Runs came every 250 ms in both, which is the pace. Acknowledgements were slower in all three pairs. That was not traced; each later partition logs one more entry in a run, and so may the coordinator.
So Meridian declares it only for graphs with eight tiers. The commit "Let Meridian's cells start when their children are done" has it for all.

**For those, the gain is only modelled, and the model is in doubt.** It took the slowest cell of a level to change from run to run. [The measured table](where-the-time-goes.md) says that from level 7 up it is mostly the same cell,
and last by its own work. Working ahead can then save only the openings, about 75 ms of 1,270, and the levels below. To settle it, replay a captured top with and without the declaration.
