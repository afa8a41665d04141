# A dropped space went on acknowledging writes on drained nodes

- **Found by** an outside test of the core, by a model.
- **How it showed.** Two nodes with a partition's majority were cut off. `drop` failed, rightly. After `cluster drain` of the two it succeeded, while they still
  served the space.
- **Cause.** A drop takes a node that has left the map for one that serves nobody. A draining node that was down left as soon as it held nothing, which the drop
  itself had brought about.
- **Fix.** A node that an unfinished drop awaits stays a member, unless an operator has removed it. That holds for one that is up too, which may be cut off
  before it hears. `drain` says what it waits for.
- **Cost.** An unfinished drop holds up the drain of its nodes until it is repeated.
- **Test.** `DroppedSpaceTest.nodesThatAreDrainedWhileCutOffAreStillAwaitedUnlessTheyAreRemoved`.
