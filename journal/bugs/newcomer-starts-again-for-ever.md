# After an accepted loss, a group never grew again

**How it showed.** A change elsewhere gave `LastSurvivorTest` another history. The control group stayed at one voter, and wrote 2,100 entries in a minute.

**Cause.** A learner starts again empty if its group has reached a placement of a later era than any that it has seen, since it may hold commits that were lost.
Here the heir had reached the era's first placement, and the map had moved on without hearing of that. So the newcomer knew of no such placement until it had the end of the log.
After its first batch of entries it took itself for a replica from before the loss, deleted them, and began again under a new boot id.

**Fix.** A replica that was empty when it met its leader holds nothing that this leader has lost, and never starts again for it.

**Test.** `RestartRuleTest.aNewcomerDoesNotStartAgainForOldEntriesThatItsOwnLeaderSent`, which fails without the fix.
