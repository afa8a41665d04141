# A task that knows it is late

Meridian's rules drop a write that names a replaced map, because its service writes it again. A write that was parked at the switch looks the same when it is retried, but it has been acknowledged.
0.6.0 inferred the retry in a cell, from the other work that the cell had. That could not cover a door, a gate, an incident, an origin, or a cell that had failed on its first write.

| Design | Verdict |
|---|---|
| Never drop: keep every late write in a bag, and list the bag as leftovers | Every release under traffic would list rows that were written again, and posting that file could close a road that has reopened. A keyed request also goes to the retired map first, so with a dead loader the bag would grow with all keyed traffic. |
| The same, and the service withdraws what it writes again | Exact, but the loader must wait for withdrawals, and a retry would bring lookups back without the closure. |
| The loader looks whether anything was parked at the switch | Its first view may be some runs later, and those are the runs of the late writes. |
| A marker through each queue at the switch | Cells and origins have a queue each, which makes millions. |
| Refuse to switch while a task is parked | A release is the remedy for a cell that keeps failing. |
| **The runtime tells a task that it is a retry** | Chosen. |

`Out.retried` reads a mark that the retry stores beside the tuple, so a new leader knows too. A partition without marks pays one test of a flag for each tuple that it removes.

Each rule on a write's way sends a copy of what it retries to one key in the last tier, which any task may reach. That key knows which maps are replaced and not yet settled, and parks a copy that belongs to one.
Lookups therefore stay refused until a loader has listed the rows. Once a map is settled it has no parked task that counts, so a later retry strands nothing. That is why no run number has to travel with a write.

The receipts of 0.6.0 are gone, and with them a copy of every write between the hand-over and the switch.

**Cost.** While a map is unsettled, a retry also lists the late writes that were parked behind it, and a write that fails twice on its way is listed twice. None of this has been timed.
