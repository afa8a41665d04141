# `promote` denied a standby that was reading its target

**Found by** an outside tester of 0.7.0, a model.

**How it showed.** With 900 states on a slow bucket, `promote --timeout 90` said after 5 s that no standby was running.

**Cause.** The hidden space was made only after the download. The operator's word lay on that space, so a restart lost it.

**The fix.** The standby reads one base's settings, makes the space, and then downloads. A hidden space that replaces another inherits the word.

**Test.** `StandbyTest.aPromotionWaitsForTheFirstDownloadAlsoAcrossARestart`.

**Cost.** If the program has changed since that base, the empty space is replaced once.
