# Rows expired while their woken renewals were being worked off

**Found by** a model that tested 0.8.0 before its release. It was a gap in [the wait for distant renewals](expiry-passes-distant-renewal.md).

**How it showed.** 200 triggers waited at one key for credit, and each would renew a session at another. The credit was confirmed 5 s before the sessions were due, yet 178 expired.

**Cause.** A crowd wakes its tasks one or two at a time, and each was stamped with the time of its waking. So the partition told a lag near 0 throughout.

**Fix.** A crowd hands the time of the change on from task to task, as it already did that change's number. A crowd that is between two tasks counts too. No task gets a time before its own, or a crowd that never rests would keep all rows for good.

**Test.** `EngineTest.theLagOfACrowdCountsFromTheChangeThatOpenedIt`. Simulated clusters with slow links passed without the fix: they worked such a crowd off in a few rounds. It takes slow tasks. With those, the script lost 86 of 200 rows before the fix, and none after.

**Cost.** One number for each crowd; it was not timed. The statistics' oldest wait now shows such a backlog.
