# A reader with a slow clock rejected every dated speed

- **Found by** an outside test of the connectors on real processes, by a model.
- **How it showed.** A reader that was ten minutes slow set two true rows aside as lying in the future, and committed past them.
- **Cause.** It judged `observed_at` by its own clock, which only a request put to the test. With every row rejected, it sent none.
- **Fix.** `CheckedClock`: before it judges or dates anything, the reader compares its clock with the one in the service's status, and again whenever its own has been set.
- **Cost.** None. A service of 0.5.0 does not tell its time, so the check begins when that is upgraded.
- **Test.** `CheckedClockTest`.
