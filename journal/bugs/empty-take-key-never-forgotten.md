# A keyed take that once found nothing found nothing for ever

- **Found by** an outside test of the core on real processes, by a model.
- **It showed** when a job took under one key every 13 minutes. After one empty take, all were empty.
- **Cause.** Every call renewed the take's latest step, whatever its age, and a step of "none" ends a take.
- **Fix.** A step that is itself the result is not renewed, and after 11 minutes the next proposal replaces it. The partition reads the step for that, so its record
  moved to `wire.space.TakeStep` with the same bytes, and keys that were stuck in 0.3.0 come free too.
- **Cost.** The age is that at arrival. A repeat that sets out within ten minutes, and is held up past the eleventh, may get a tuple where the first got none.
- **Test.** `RepeatsTest.aTakeThatFoundNothingIsForgottenHoweverOftenItIsRepeated`.
