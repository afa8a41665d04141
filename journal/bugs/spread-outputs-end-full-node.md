# A rule that overfilled many partitions ended a node

**Found** by an outside check of other fixes, by a model.

**It showed** when tasks emitted 20 kB tuples over 64 partitions of six unevenly filled nodes, in four runs of five.

**Cause.** What is on its way was bounded for each channel, and by the sender's own quota. So emptier nodes filled their outboxes with all the room that they had, and that landed on the fuller ones before those could object. One held 186 MB of tuples against a limit of 159.

**Fix.** Bytes that are on their way to other nodes count nine times against the room for the sender's tasks (`Leader.comingBytes`). The factor is an estimate, and the only one tried. Deferred chunks, and channels that have not moved for 10 s, do not count.

**Failed.** Sharing what receivers had said among a node's leaders, answering each chunk as it arrived, and counting queued entries as pressure. Nodes still ended in four runs of four: the burst is over before any news arrives.

**Considered.** A fixed cap over all of a leader's channels: each acknowledgement would release thousands of tasks in vain. Receivers that refuse chunks: snapshots would wait for them.

**Cost.** Beyond three nodes, tasks with bulky outputs wait sooner in a space that is filling up. Speed was not measured.

**Limits.** A sender still does not know its receivers' room. What it sends at once is a fraction of its own, which a much fuller or smaller node may lack. With 123 MB of another space on the fuller nodes in place of 51, all lived in three runs, but held up to 178 MB. In the simulator, a node with an eighth of the others' heap went past its budget, until [it guarded itself](../the-holder-charges.md).

**Test.** `OtherPartitionsRoomTest.outputsThatAreSpreadOverManyChannelsStopInTime`.
