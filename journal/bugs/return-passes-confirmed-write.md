# In runs, a return passed a confirmed write

**Found** by an outside tester of 0.7.0, a model. **Kind:** loss. A row was in doubt, and a write or removal of it was confirmed and waited for the next run. A return was accepted, and that write then replaced the row's only copy.

**Cause.** A return is made as a run is admitted, ahead of that run's writes. Takes wait for a fresh run for this reason, and returns did not. Retries and discards of parked tasks waited only in later tiers.

**Fix.** Both kinds of call share `FreshRun`, in every tier. The wait is the client's, so a Java client of 0.7.0 lacks it.

**Test.** `LateReturnsTest.inRunsItPassesNoConfirmedWriteOrRemoval`.

**Cost.** Each such call in a space with runs takes one more run.
