# A restored space never got its tiers back

**Found by** an outside test of the clients, by a model.

**How it showed.** A space that had been moved to tiers was restored on another count of partitions, which takes them away.
`load --replace --tiers` then said that it divided the partitions, and exited with 0, but added none. Answers stayed right.

**Cause.** `MeridianSpace.deploy` skipped a jar that was running already. The restored space still ran `MeridianInPlace`; only its layout had lost the tiers.

**Fix.** Those rules are deployed again if the space has no tiers. That costs the pause of any move to tiers.

**Test.** `TieredIndexTest.aMovedSpaceThatIsRestoredOnOtherPartitionsHasNoTiersUntilItMovesAgain` took these steps, but checked only the answers.
It now counts the tiers too, and finds 1 in place of 3 without the fix.
