# A node's map waited behind abandoned copies

**Found** by the simulator, at seed 1700064419 of 0.7.0. A model that had not written the code traced it.

**Symptom.** After minutes of changing leaders one node had 19,300 jobs of file work queued. It could not save the map of a new revision, so its space ended no run.

**Cause.** Maps and programs were saved in the same line as the pieces of copies, and the pieces of an abandoned copy were still written.

**Fix.** Small files take turns with the other work, and an abandoned copy's pieces are skipped. They share one thread as before, since the disk's layer expects one job at a time.

**Test.** `StorageTest.aMapWaitsForNoLongCopyAndAnAbandonedCopyWritesNoMore`. A seed tells another story after any change, so that one was not replayed.
