# Pausing the rule of a parked task stopped the space

**Found** by an outside test of runs and upgrades, by a model.

**It showed** in a space with runs. After the pause `await` was unfinished, reads failed, and the task could not be discarded, since that waits for the run's end.

**Cause.** A paused rule counted as holding a trigger whenever its bag had any tuple.

**Fix.** `PausedTriggers` counts only one that is neither parked nor leased, that is due, and that the rule's `when` accepts or throws on. It keeps one
such tuple as a witness. Without one it tests each arrival, and it searches the bag, in short steps, only when the witness goes or the soonest timer comes due.

**Not taken.** Giving paused rules tasks that never run: their `when` would run for every tuple, and it may be why the rule is paused.

**Cost.** A search of the bag at each pause, and each time the witness is taken. Not measured.

**On the way.** The simulator's check that a restored rule is still paused wrote any tuple of the rule's bag. It now writes one that the rule accepts.

**Test.** `PausedRulesTest`.
