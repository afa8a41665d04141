# A drained node joined again at its next start

**Found** by an outside test of the operator's tools, by a model.

**It showed** when a drained node had exited with 0 and was started again, as at a reboot. It joined as a new node and was given replicas. The manual says that it stops.

**Cause.** Its folder recorded that its stay was over, but not that the node had known of the drain.

**Fix.** The log records that too, and such a folder stops its node at every start.

**Cost.** To use a drained machine again, its folder must be emptied, also by an autoscaler's `--add-command`. The node's log says so.

**Test.** `DepartedTest.aNodeThatHeardOfItsDrainStopsAtEveryStart`.
