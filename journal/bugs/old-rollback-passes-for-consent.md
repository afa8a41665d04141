# A space that 0.6.0 had rolled back passed for one whose operator had consented

**How it showed.** On a real node, 0.6.0 rolled a table of seats back, and 0.7.0 opened the folder. A rule swapped two names, and each got the other's meal. Left on 0.6.0, the task was parked.

**Cause.** The layout had one flag, "nobody was asked". Its absence meant consent, and also any rollback from before `cluster finalize`. The checks of values had been deleted.

| Option | Verdict |
|---|---|
| Tell operators to pause such rules before they upgrade | That was the state. Whoever misses the line gets wrong data, where 0.6.0 gave none. |
| Store only consent, and park all else | An upgrade would stop a rolled-back bank's transfers, and until finalize no consent can be stored. |
| Three states, with 0.6.0's checks where there is no answer | Chosen. It is never worse than 0.6.0, and one deploy ends the guessing. |

**Tests.** `KeptFieldsTest` rolls back at level 6, and `RolledBackTasksTest` runs its seeds with no answer too, against the bounds that 0.6.0 met.
