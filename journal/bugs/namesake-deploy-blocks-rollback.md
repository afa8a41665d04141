# The first deploy to an older space could retype a namesake, with no way back

**Found** by an outside test of [the fix for namesakes](namesake-records-confused.md), by a model.

**It showed** on a space of 0.3.0. The deploy passed, as it had before that fix, but now stored the new program's numbers, so the rollback was refused.

**Cause.** A deploy was judged by the stored layout alone, which has no numbers.

**Fix.** It is also compared with the present program's.

**Cost.** None. If the present program cannot be loaded, only the stored layout judges.

**Test.** `OldNamesakesTest`.
