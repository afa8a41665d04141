# A power cut could lose the audit line of a confirmed change

**Found** by a reading of the code, by a model.

**It shows** in no trial: the lines stayed in the page cache, while the change was on a majority's disks.

**Cause.** `NodeLog` never synced. It also dropped audit lines like any others when 1,000 were waiting, and emptied a full file before its copy was on disk.

**Fix.** Audit lines are never dropped, and each is synced, also when standard error is a file. The reply to an audited call waits for that, and a change over HTTP waits for the line with its caller's address. `FILE.1` is synced before `FILE` is emptied.

**Cost.** Two or three syncs of the log for each change by an operator. A log that is stuck holds one change for 2 s, and no later one: a full pipe must not prevent a revocation. The line of a change that was never confirmed is synced beside the commit, not before it. A pipe's reader decides for itself, so lines can still be lost there: `tools/known-issues/audit-line-dies-in-pipe.py`.

**Test.** `AccessTest.aChangeIsConfirmedOnlyOnceItsAuditLinesAreSynced` and `NodeLogTest.everyAuditLineIsSyncedHoweverManyWait`. No test cuts the power.
