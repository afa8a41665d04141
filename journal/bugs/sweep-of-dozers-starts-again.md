# A sweep of dozers started again and again

**Found** when `DozingTest.aStreamOfChangesDoesNotStarveAYoungerTrigger` failed after unrelated changes had moved its history. On four seeds its trigger fired after 1.1, 1.9, 10.4 and 11.8 s.

**Cause.** The dozers at one key take many rounds. While a round was away the partition was idle, so it woke those that had dozed again. Being older, they went ahead of the rest, and the end of the lane got its turn only by chance.

**Fix.** A key is not woken in its turn until the tasks then in its lane have been tried, or none has moved for 2 s. A task that is about to fire, and a write, still wake it at once. On three of those seeds, the slow ones among them, the trigger now fires after 0.3 s.
