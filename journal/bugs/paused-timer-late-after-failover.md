# A failover lost the time for which a timer's rule had been paused

**Found** by an outside test on real processes, by a model, which followed a lead from [the same loss in a backup](paused-timer.md).

**It showed** with a wait of 40 s, whose rule was paused and whose leader was killed 30 s later. It fired after 71 s.

The cause, the fix, its cost and the test are [those of the backup](paused-timer.md).
