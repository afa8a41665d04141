# After an accepted loss, `rollback` ran an older program than the last

**Found by** a model that had not written the code, and shown on real nodes.

**How it showed.** The surviving voter had missed the deploys of B and C. After the loss the space ran C, and `rollback` ran A without a word. After a further deploy, no rollback could bring back C.

**Cause.** The control group goes on from a node's map, which has only each space's present revision and no jar. It put that right after the last program that it knew.

**Fix.** If more than one revision of a space is lost, its history gets an entry without a program. A rollback that would land there is refused, and lists the revisions that can be named.
The leader also looks on its own node for the jars that it lacks, one each beat, and logs them. No format changes.

**Cost.** A map cannot tell two deploys from one deploy with a hold, or from a pause and a resume. So `rollback` then needs `--to` as well. The gap takes one of the history's ten places.
A program that is replaced within seconds of the loss may not be logged in time, and a rollback to it is refused.

**Test.** `LostProgramsTest.theHistorySays…` and `theControlGroupGetsALostJarBack…` failed without the fix.
