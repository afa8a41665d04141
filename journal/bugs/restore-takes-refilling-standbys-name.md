# A restore could take a standby's name during a refill

**Found by** reading, by the model that made standbys own their names.

**How it showed.** In the simulator, a restore that waited for the name got it when a deploy in the original had the standby filled anew.

**Cause.** A refill got its own name back as any stranger would: by leaving the old hidden space unattended for 3 s.

**Fix.** The standby goes on attending the old space, and its request names it, so the control group replaces it at once. The request is of level 8.

**Test.** `StandbyTest.norDoesAWaitingRestore`.

**Cost.** None. A refill no longer waits those 3 s.
