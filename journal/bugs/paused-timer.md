# A backup lost the time for which a timer's rule had been paused

**Found** by an outside test of the operator's tools, by a model.

**It showed** with a wait of 40 s, paused for 30 s and then backed up. In the copy the rule fired 39 s after it was resumed, and not 10.

**Cause.** An idle partition logged its clock only while the agenda had a timer. A tuple whose rule is paused or left out, or that is parked,
has no task, but grows older all the same. A backup and a new leader both start from the logged clock.

**Fix.** The clock is logged each second while any tuple's time of arrival is stored. So the clock can still go back by hours at a
handover, but only where no timer or lease reads it.

**Not taken.** Letting followers keep the clock running themselves. That needs no entries, but helps neither a backup nor a restart, and would count
time without a leader against leases.

**Cost.** One small entry a second from a partition that holds such a tuple, as from one with a timer.

**Test.** `PausedRulesTest.aFailoverDuringAPauseDoesNotSetATimerBack`.
