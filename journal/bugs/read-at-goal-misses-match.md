# A waiting read at a goal missed its match

**Found** by an outside tester of 0.7.0, a model. **Kind:** wrong answer. A read with `wait_ms` and `at_goal` spun for 15 s and found nothing, though a match had arrived after 3 s.

**Cause.** Each look kept the goal. A free-running space begins no version for a goal that it has reached, so each look saw the same old one.

**Fix.** Once a leader has told of a match, the read drops its goal. So does the page that follows such a read, if it is empty, and a mirror never has one. Dropping the goal after the first look would be simpler. But where runs outlast the timeout, a read that finds nothing would then never end, which is what goals are for.

The refusals of takes and returns no longer name a goal, since those calls accept none.

**Test.** `KeptGoalsTest.aWaitAtAGoalSeesAMatchThatComesLater`.

**Cost.** None.
