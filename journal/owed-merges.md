# Merges that span several entries

**Problem.** A merge stores and logs its whole result. So 60 kB of arrivals could make an entry of 150 MB. Clients could cut a write, but nobody could cut a task's outputs or a chunk.

| Design | Why not, or why |
|---|---|
| Charge the task, and let it wait | One that can never fit waits for good, and a chunk cannot be refused. |
| Send a partition's own outputs through a channel | A chunk of 32 KiB is still a thousand merges, and later tasks would overtake them. |
| Keep the rest beside the tuples, and fold it in on reading | Every read, snapshot and backup would have to know. |
| **Store the rest, and do nothing else until it is merged** | No version begins meanwhile, so only a leader ever meets those rows. |

Once a batch has rewritten its share, `OwedMerges` stores further arrivals as they came. The batch then runs no more tasks or calls, and ends without a report. Any leader merges those rows first.
The batch that merges the last one answers waiting reads and reports. If a call began it all, tasks get the next batch, or constant writers would starve them.

The rows are kept place by place, and a batch finishes a place that it has begun, or [each result would be logged many times](bugs/small-merges-stall-partition.md).

The rows are new, so this starts at level 6. From then on no call is refused or cut for its merges.

**A trap.** A batch that ended without a report stored watches' events, but not how far they were numbered. It now stores both.

**Checked.** `CampaignTest` also passed with a patch that puts off every merge after a batch's third.

**Cost.** The partition serves nobody while it owes merges, as before while it made the one large entry.

**Later.** A replica that completes a snapshot still makes all its late merges at once, but [is charged as it goes](bugs/late-merges-end-node.md).
