# Speeds from `meridian traffic --cluster` often did not count towards the feed's age

**Found by** an outside test of 0.5.0, by a model.

**Showed.** After 8 of 14 small files, `meridian_feed_age_seconds` kept growing.

**Cause.** The command runs a private service, which shares its times every 200 ms, and ended it as soon as the last request was answered.

**Fix.** The private service writes its times before it ends, and waits up to 10 s for that. If this fails the command still succeeds, since its speeds are saved.

**Cost.** At most one more write for each command that has saved speeds.

**Test.** `FeedsTest.aCommandsOwnServiceSharesTheFeedsAgeBeforeItEnds`.
