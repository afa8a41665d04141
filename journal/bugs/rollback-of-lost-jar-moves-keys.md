# A rollback from a lost jar was not judged, and doubled rows

**Found** by an outside test of [the fix for lost jars](loss-leaves-space-without-jar.md), by a model.

**It showed** when `rollback --to` chose a program with another key function. Writing 100 rows again left 200.

**Cause.** That fix let any program of the history replace a lost one. Having run once does not show that it fits tuples written later, and without the present program no partition can be held and read.

**Fix.** That part of the fix is undone. The lost program must be deployed again first. Allowing only its predecessor would have narrowed the hole, and not closed it.

**Cost.** A space whose jar is lost needs that program, or a backup.

**Test.** `LostProgramsTest.aSpaceWhoseJarNobodyHasIsMendedOnlyByThatJar`. It had demanded that such a rollback succeed, and now demands its refusal.
