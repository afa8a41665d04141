# A rule's outputs filled another partition's disks to the last byte

- **Found by** an outside test of the core, by a model.
- **How it showed.** On six nodes with small disks, partition 1's disks had no byte left, and takes got 503.
- **Cause.** What a partition told its senders depended only on its memory account.
- **Fix.** With a full disk or heap, it reports that its spare room is gone once it has grown by a queue's worth. With a short disk, it reports no room at all. Senders on the same nodes ignore that, since they cannot grow the space.
- **Considered.** Reporting no room as soon as the disk is full. That would keep out the trigger of a rule that clears the partition, and stop every pipeline that could drain a full cluster.
- **Cost.** Tasks on other nodes now wait for a full disk.
- **Test.** `OtherPartitionsRoomTest.workLeavesTheDisksRoomToGiveTuplesUp`, for rows, emits and completions.
