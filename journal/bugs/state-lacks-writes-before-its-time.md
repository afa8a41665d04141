# A state lacked writes from before its printed time

**Found by** an outside tester of 0.7.0, a model.

**How it showed.** With runs of 7 s, the restored space lacked writes that were confirmed 4 to 6 s before `at`.

**Cause.** A state has two times, when it was asked for and when it closed, and only the later was stored.

**The fix.** At level 8 a point stores both. `restore` and the standby print the earlier if they are over a second apart, and lags count from it. See [dating states](../dating-states.md).

**Test.** `DatedStatesTest.aStateThatClosedLate...`.

**Cost.** About ten bytes for each state. States from before `cluster finalize` keep their one time.
