# Five small faults among Meridian's spaces

Models found these by reading 0.7.0. None has a measurable cost.

| Fault | Fix | Test |
|---|---|---|
| A `FeedCopy` that claimed a run far ahead stopped all copying to its profile, while lookups counted as fresh. | A copier compares the claim with a fresh run of the car's, and copies afresh. Lookups can be stale until then, for under a second if the machine is not busy. The role `write` may set any traffic anyway. | `ProfilesTest.aCopyFromARunThatTheCarHasNotReachedIsReplaced` |
| A service that lacked a retired map's rows noted a key there with an empty write. A repeat at a service that had the rows got 400. | On that refusal it asks whether the key's use was such a note, and goes on to the next map. A fingerprint would not do, since weights are known by their tuples. | `ProfilesTest.aRepeatPassesARetiredMapAtWhichAnotherServiceFoundItsKeyUnused` |
| `load --profile` replaced the rules of 0.6.0 without bringing the map up to date, and services then dropped their warning. | The loader does both. Services warn for as long as the map needs it. | `FeedsFixtureTest.aLoaderOfProfilesBringsAnEarlierMapUpToDate` |
| Nothing told an operator that a map of 0.5.0 lacks its bans on turning round. | The mark that its mend writes now stays, and status asks for a release. The bans are only in the map's file. 0.7.0 removed the mark, so a map that it mended is not named. | `FeedsFixtureTest.aCarTurnsRoundAtAClosureOnAMapOfAnyRelease` |
| `carry-over` left the feed's age behind, so no alert could fire if nobody started the feeds again. | It copies the age. | `CarryOverTest` |
