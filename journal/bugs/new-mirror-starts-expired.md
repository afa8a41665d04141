# A new mirror's first view could not be read

**Found by** an outside test of the clients, by a model.

**How it showed.** After a restart, `mirror(..).latest().get(..)` in a free-running space got `EXPIRED`. Without the restart it gave a row of 198 writes ago.

**Cause.** A mirror began at the last version that anybody had asked for.

**Fix.** In a free-running space it asks for a new one. If none comes within 3 s it begins at the last, so it still opens while a partition is lost.

**Cost.** Opening takes one more round, and up to 3 s in an outage. A first view from such an outage can still be one that a restart has dropped.

**Test.** `MirrorsAcrossUpgradesTest.aNewMirrorStartsAtTheLastVersionThatWasAskedForOnlyIfNoOtherCanBeMade`.
