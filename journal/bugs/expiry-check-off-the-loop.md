# A deploy that shortened an expiry failed now and then

**Found** by a model that wrote the scripts of the known issues.

**Symptom.** One deploy of three ended with an `IllegalStateException` about the client's thread. No release had this.

**Cause.** The check asked for the nodes' clocks, and set a timer for their answers, in whichever thread had finished the step before.

**Fix.** It does so on the client's loop. The other timers that this release adds were searched for the same mistake.

**Test.** None, since the simulator has one thread. The script of [a long hold](shorter-expiry-stops-space.md) showed it.
