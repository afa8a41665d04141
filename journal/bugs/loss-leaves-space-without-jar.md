# After an accepted loss, a space whose jar nobody had could not be mended

**Found by** a model that had not written the code, and shown on real nodes.

**How it showed.** The survivor had heard of a deploy, but had not fetched its jar. The space served nobody, and every deploy timed out, even of that very program.

**Cause.** A deploy first downloads the present jar, to compare the two programs. And a node that waited for a jar reported no failure, so the way around a program that does not load stayed shut.

**Fix.** A deploy of the present jar uses its own copy. A node that has waited 5 s for a jar says so in status, with the remedy.

**Cost.** The space waits for the operator, who needs that very program, or a backup.

**On the way.** The first draft let any program replace the lost one. But a partition that has restarted runs nothing, so no stored tuple could have been tried on its key functions. Such a deploy is refused, with the remedy. [So is a rollback](rollback-of-lost-jar-moves-keys.md).

**Test.** `LostProgramsTest.aSpaceWhoseJarNobodyHas…` failed without the fix.
