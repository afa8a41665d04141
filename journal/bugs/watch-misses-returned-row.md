# A watch missed a row that an operator had returned

**Found** by the simulator's seeds 1700047449 and 1700053054, in the last check of 0.7.0. It is mended, and was in no release. **Kind:** a gap in a watch. The space's tuples were right.
**Takes:** a space with runs. A table's row is returned from the list of tuples in doubt, and a task of that same run replaces it.

**Cause.** A watch gets each value that a client writes, but only the last that a run's tasks store in a row. The two are told apart by whether the edit comes from the inbox. An operator's return is made directly, as a take is, before the run's first task. So it passed for a task's store, and the task's value took its place.

**Fix.** Returns count as writes, also those that move a tuple to another partition. `TuplesInDoubtTest.aWatchSeesAReturnedRowThatATaskOfTheSameRunReplaces` failed without that.
