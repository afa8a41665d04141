# In runs, a confirmed write could still make its row unreadable

- **Found by** the model that [mended the same without runs](kept-field-makes-row-unreadable.md), which left it open.
- **How it showed.** JSON lowered `high` and left out `low`, while a rule of the run before was about to raise `low`. The joined row failed its constructor, and every scan of the table got 400.
- **Cause.** The write was checked when it was confirmed, and joined a run later.
- **Fix.** It is checked again as it meets its row. If it no longer fits, it is parked: listed and counted with failed tasks, kept in backups, and retried or discarded like one. It lies in the partition's first tree, so no read, index, rule or mirror can see it. This needs level 7.
- **It also lifts a refusal.** A record inside a table's row could not gain fields in runs, because a write that strips them could not be refused in time. Now it is parked.

| Option | Why not |
|---|---|
| Delete the first check, and only park | Nearly every such write can be told its mistake at once, as in 0.6.0. Level 6 needs that check anyway. |
| Hold a partial write until its run, and refuse it then | Every older client would wait for a run at each write, and time out behind a long one. |
| Park it in a row of its table, as a merge does | A table's rows are the program's numbers, and every reader would have to skip it. |

- **Cost.** In runs, a write that leaves out added fields runs the constructor once more. A count of parked tasks is one more look-up. Neither was timed.
- **Tests.** `JoinedRowsTest`: a retry that fails again, a restore, more writes than one call settles, and a nested record.
