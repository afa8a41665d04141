# A watch reports values that no finished run had (open)

**Found** by a model's check of runs.

**It shows** when a row changes twice in one run: the watch reports both values.

**Cause.** An event is stored as each tuple arrives, whether or not the space works in runs.

**Why it stays.** Two released sentences conflict here: readers see only finished runs, and a watch reports each new value of a row. The serial replay enforces the second in runs too. Reporting only a run's last value would drop events that a program of 0.5.0 may count on, such as the first of two writes that share a run. It would also need a stored list of the rows that the open run has changed, to outlast a failover. That was not built.

**Test.** The known issue `watch-shows-half-done-run`.
