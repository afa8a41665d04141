# A row that tasks kept reading never expired

**Found by** an outside tester of 0.7.0, a model.

**How it showed.** Without runs, tasks of three partitions read a permit in a loop. It was still there 75 s after its time.

**Cause.** The expiry spared a row whose key was lent, for the next walk. A busy key passes from one round straight to the next, and so is never free.

**Fix.** The expiry joins the key's line, as a write does, and judges the rows anew when its turn comes. It does not keep the key into a later batch, where a drain could wait for it. The rows that get their keys in one batch share one batch's limits.

**Test.** `ExpiryOrderTest.rowsThatOtherPartitionsKeepReading...`.

**Cost.** None while no due row is lent.
