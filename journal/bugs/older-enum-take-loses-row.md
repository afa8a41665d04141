# A refused take destroyed its row

**Found by** an outside test of runs and upgrades, by a model.

**How it showed.** A client whose enum lacked a constant tried to take a row that held it, while a rule added to that row. Each take was refused, and the count
of 1,300 ended below 300.

**Cause.** Only the client can tell that its record refuses a tuple, so the take committed and the row was given back. In between, the rule saw an empty slot,
and its new row won.

**Fix.** The row goes back within its [handover](../handing-over.md), before any task can see the key. Sending the enum's constants with the take would have
mended this case, but not a constructor's own checks.

**Cost.** See [the design](../handing-over.md#cost).

**Test.** `HandoversTest.aTakerThatRefusesATuple…` shows the refusal's way back, and `noTaskActsOnTheAbsence…` the held key.
