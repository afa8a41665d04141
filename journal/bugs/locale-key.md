# A key by the deployer's locale loaded nowhere

**Found by** an outside test of the engine, by a model.

**How it showed.** A key of `"%.2f".formatted(..)`, deployed from a German machine, was saved, and every call then failed.

**Cause.** Formatting and changes of case read the process's locale.

**Fix.** They go to `Portable`, which uses `Locale.US`. See [the design](../alike-on-every-node.md).

The root locale was the first thought. It shortens the names of months, which would change results on English machines too.

**Cost.** Stored programs keep the machine's locale, so that their keys stay.

**Test.** `AlikeEverywhereTest.theMachinesLocaleCountsOnlyInProgramsOfEarlierReleases`.
