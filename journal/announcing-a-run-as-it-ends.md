# Announcing a run as it ends

## The problem

[At two billion edges](where-the-time-goes.md), services heard of a run 60 ms after its end. The coordinator logged the end. The last tier's partitions then logged it and reported, since [until then they might tear it](a-cut-waits-for-all.md).
The answer then waited for whatever else the coordinator had in flight.

## Options

| Option | Verdict |
|---|---|
| Announce before the coordinator's commit | A successor could give the run more to do, under a new revision. |
| Spare a last tier of one partition, which cannot tear | Shares round so that the last tier has at least two. |
| End a run only once all have confirmed that they did not tear it | Built before, and dropped: every tier waited for two more round trips. |
| **The last tier logs that the cut has passed, while it works** | Chosen. |

A partition that hears of the pass stores that in its next entry, and reports that it can no longer tear the run. Its successor reads the row and does not wait for the cut at all.
If all have said so by the run's end, the answer leaves with the coordinator's own commit. **Nothing waits for this:** if one has not, the report of the end serves as before.
A tier that works ahead hears of the pass long before its work comes.

It costs each partition of the last tier one small entry and one report in a run. Joint runs and spaces with one tier are as they were.
A read of a row that no mirror holds may now wait for the last tier's commit, as it did before cuts could tear.

[On busy nodes](a-task-in-parts.md#on-real-nodes) the announcement fell from 225 ms to 78. **That is not this change alone,** since smaller entries shortened every commit by about as much.

`AnnouncementTest` loses the reports of the end, tears a cut before its pass, and kills a leader after it. Each case failed when its guard was taken out.
