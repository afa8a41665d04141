# Drops of other spaces made `promote` delete the standby

**Found by** a new tester, a model.

**How it showed.** After 1,030 drops of other names, or an accepted loss of the control group, the promotion was refused and the copy dropped.

**Cause.** Either raises the least version of every name above the hidden space's. That was checked only at the end, and any failure ended the standby.

**The fix.** The standby checks it at each look, and fills a new space from memory.

**Test.** `StandbyTest.dropsOfOtherSpaces...`.

**Cost.** A new fill for every 1,024 drops.
