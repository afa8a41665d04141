# A loader that was held up discarded a later map's parked tasks

**Found by** reading, in an outside test of Meridian, by a model.

**How it showed.** In a test: a loader paused after its switch discarded acknowledged rows of the map that had replaced its own.

**Cause.** "Not of my map" was taken for "of the old map".

**Fix.** A loader that gives up discards only tasks of its own cells. After a switch it discards those of the retired map, and strays only if no later map has begun.

**Cost.** None.

**Test.** `ReleaseTest.aLoaderThatWasHeldUpDiscardsNoTaskOfALaterMap`.
