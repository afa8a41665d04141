# A blocked task was tried for ever, for the sake of one that it kept waiting

**Found** by the simulator, in the fix for [starved-trigger](starved-trigger.md). No release has it.

**It showed** as a space that never finished, with one round after another of the same blocked tasks. On real processes it took three tasks at one key,
and a partition that a long task had held for over 2 s.

**Cause.** A blocked task ahead of a starving one stays awake, for a round that has both. That round could fail to get both: the younger needed a partition that
counted as silent, or the batch had ended with it still on the agenda. The younger was then starving again, now only because the older stayed awake.

**Fix.** A task stays awake for that once, and then sleeps until its inputs change. It costs nothing.

**Test.** `EscortTest`.
