# One full space kept the others from being repaired

**Found** as a lead from reading the code, by a model.

**It showed** in a simulated cluster of four, where one space had filled its quota. After a node died, a space of a few tuples stayed at two replicas.

**Cause.** A node reported one flag, `full`, whether its disk, its heap or one space's quota was full, and a full node was given nothing.

**Fix.** A node also reports which spaces are full, and what any other could still add. Repairs of the others may use half of that.

**Cost.** A few bytes in each report. The full space is then a little further over its quota.

**Test.** `RepairBesideFullSpaceTest`.
