# The drain of a node whose disk hung did not end

**Found** by an outside test of the core, by a model.

**It showed** as a `cluster drain` that moved every replica, and then waited without a word until the disk worked.

**Cause.** A node that is up [stays a member until its disk knows of the drain](../placing-by-size.md). Only a full disk was exempt.
Mending that alone left two more waits. An idle leader on that node never began its move, since a node acts only on a saved map. And a move to that node was never turned.

**Fix.** A draining node whose disk has hung for 10 s hands over its leads and reports that it is stuck. Moves are turned from it, it leaves the map, and it exits once the disk works.

**Cost.** A report of load has one more field. If the node is killed before that, its folder has not heard of the drain, and it joins as a new node at its next start.

**Test.** `DepartedTest.aDrainDoesNotWaitForADiskThatHangs`.
