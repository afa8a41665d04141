# The deletion of a dead release's map stalled a full space

**Found by** an outside test of the clients, by a model.

**How it showed.** A loader was killed, and another space grew until Meridian's was past its quota. When the timer came, fresh lookups got 503 and nothing was deleted.

**Cause.** The sweep emitted a chore for every cell, which is many times what it consumed. So it needed room before it could free any.

**Fix.** No step grows the space until the cells are gone. One chore deletes 64 cells, passing a shorter list on each time, in the order of their keys so that
it never goes back a tier. A roster carries ballast that pays for those chores. The pages, the origins and the served cells' letting go come afterwards, in the room
that was freed. Retired maps are deleted in the same way.

**Rejected.** Smaller steps: past the spare room no task may grow at all, and two maps can be past it. Ballast for one chore a cell: 2% of the map, all on one partition.

**Cost.** A roster takes 18 more bytes a cell. A roster that 0.3.0 wrote has no ballast, and needs about 4 bytes a cell of room. If the space is past its quota even
without the dead map, the later steps still wait for room, like any task.

**Test.** `RoomTest.theMapOfALoaderThatDiedIsDeletedThoughItsSpaceIsFarPastItsQuota`.
