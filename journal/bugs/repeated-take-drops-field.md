# A keyed take dropped an added field at a client that had never heard of it

**Found** by the simulator's campaign for the release, in 5 of its first 24,000 seeds. It came with [the fix for types that are left out](repeat-of-left-out-type.md), whose tester had missed it.

**It showed** when a field was added, written and rolled back while a client still had the first program. Its keyed take consumed the tuple, and gave it without the field.

**Cause.** If the present record cannot hold a taken tuple, earlier programs are tried. Each judged by its own layout, and one from before the field does not know that its record lacks anything.

**Fix.** An earlier program is passed over if any data follows its record's last field.

**Cost.** None on the usual path.

**Test.** `MeetingFeaturesTest.norDoesItsRepeatAtAClientThatNeverHeardOfTheField`. The five seeds pass too.
