# A traced space with one tuple ended every replica

**Found** by an outside test under stress, by a model.

**It showed** as a rule passed a tuple of 2 KB on 200,000 times.

**Cause.** A task's growth left out its trace, so a task that left as much as it found always ran.

**Fix.** What tasks store beside their tuples is measured near the quota; see [the design](../one-gate-on-growth.md). The first version still grew by 20 KB a second, since each retry of the waiting task was traced. A retry in a stall no longer is.

**Cost.** A traced space that has filled its quota stops for good, and says so; the trace is never trimmed.

**Test.** `AccountAgainstHeapTest.aTrace`.
