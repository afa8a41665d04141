# In runs, a confirmed write was parked

**Found by** a model that read the records of 0.7.0, which [called this a fix](confirmed-write-spoils-row.md).

**How it showed.** A write lowered `high` and left out the added `low`, while a rule of the run before raised `low`. It got 200, and no read ever showed it.

**Cause.** It was confirmed before the row that it would meet was known.

**Fix.** Such a write waits, as a take does, until a run is admitted. It is then judged against the finished rows and the writes ahead of it, and filed as that run's last. So nothing can come between the check and the join.
Only the writes that can fail wait: rules use the table, and the record has a constructor with calls, a set or a map, or a grown record inside.

| Option | Verdict |
|---|---|
| Hold every partial write | Rejected before: all older clients would time out behind a long run. |
| File it at once, and hold only the reply | It needs a stored reply that can still become a refusal, and so a new level. |
| **Judge and file it at admission** | No new bytes. An expiry files under a run's number already. |

**Test.** `OlderWritersTest.inRunsAWriteThatLeavesAFieldOut...`, with and without tiers, and for connectors.

**Cost.** Those writes take up to a run longer, and so do the same client's later writes to that partition, which [stopped other callers](older-write-waits-and-stops-others.md). They are refused as busy while a run is held up.

**Left.** A deploy between the confirmation and the run can bring the rule or the check. `JoinedRowsTest` now gets its parked writes that way.
