# A backlog whose rule throws ended every replica

**Found** by an outside test under stress, by a model.

**It showed** when a paused rule with a bug was resumed on 1.76 million small jobs, within the quota.

**Cause.** Each parked task stored 250 bytes of error for a tuple of 10, and asked for no room.

**Fix.** A parked tuple's row is paid for by the task that it no longer has. Past the quota its error is cut to the exception's name, once 64 KiB of whole ones are stored. Making such tasks wait would have stalled runs; see [the design](../one-gate-on-growth.md).

**Cost.** Those errors lack their message and line until they are retried with room.

**Test.** `AccountAgainstHeapTest.aBacklogThatMeetsItsRule`, and `FullPartitionTest.aFullBacklogWhoseRuleThrowsIsParkedWithItsFirstErrorsWhole`.
