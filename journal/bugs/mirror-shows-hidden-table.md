# A mirror showed a table that a rollback had hidden

**Found by** a new tester of 0.8.0, a model.

**How it showed.** After `rollback --hide-tuples`, `read` knew no such table, and an open mirror's fresh view still had its rows.

**Cause.** Replicas serve a left-out table to mirrors on purpose, so that one which names it goes on following its others. The mirror never asked what the program had become.

**Fix.** When a partition names a later revision, the mirror loads that program, and a fresh view waits for it. A table that is left out reads as empty, as one does that is not deployed yet. An error would have stopped a service whose newer rules were rolled back.
The mark is the mirror's and not a view's, since a rollback need not make a new version.

**Test.** `MirrorsAcrossUpgradesTest.aMirrorGoesOnFollowing...`, which used to assert the rows.

**Cost.** One more field is read at each hit. The first fresh view after a deploy waits for the program to load, for 3 s at most.
