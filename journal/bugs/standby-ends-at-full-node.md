# A standby ended when one of its nodes was full for seconds

**Found by** the audit of 0.7.0, which counted three such ends and allowed them.

**How it showed.** The cluster dropped the hidden space 30 s later, so a promotion took a whole restore.

**Cause.** It was a restore, and any failure ends a restore.

**The fix.** A refused import is repeated in its place. After an unknown outcome, or if the cluster has dropped its space, the standby fills a new one from memory. It calls a state its own only once the cluster has all of it.

**Test.** `StandbyTest.itWaitsOutFullDisks...` and `itIsFilledAnewIfItWasAway...`. The storms and the audit now fail if a standby ends by itself.

**Cost.** None.
