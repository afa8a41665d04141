# An origin got 413 while a disk was full

**Found** by [the outside check](../last-check-of-0.4.md). A client takes 413 to mean that its request can never pass, so it does not send it again.

**Cause.** A node reports one capacity, the lesser of its memory's and its disk's, and Meridian refused whatever did not fit that.

**Fix.** The service works out the memory's quota from the node's account. Growth that fits every node's memory, and lacks only disk, gets 503.
Memory that another space has taken still gives 413, since nothing says that it will come back.

**Test.** `NodeRoomsTest`.
