# A rule's rows ran another partition's nodes out of memory

- **Found by** an outside test of the core, by a model.
- **How it showed.** On six nodes, a rule at partition 0 stored rows at partition 1. No write was refused, and partition 1's nodes died.
- **Cause.** A task's growth was charged only at its trigger's partition, where it came to nothing. A task in a round never looked at what its receivers had said of their room. On three nodes all partitions share one quota, which hid this.
- **Fix.** Such a task waits if it leaves more than it takes at a partition that is out of room and lies on other nodes. A round with such a partition writes at most a channel's worth, so that the news comes in time.
- **Considered.** Holding it for any full channel, as other tasks are held. Grants fill channels too, so two partitions that borrow from each other could hold each other's tasks for ever. Holding it on shared nodes would stop rules that drain a full cluster.
- **Cost.** Beyond three nodes, heaps under 1 GB need more rounds for bulky outputs. A held task borrows its keys again.
- **Test.** `OtherPartitionsRoomTest`. Its case of a rule that removes rows found another bug, `lent-rows-end-full-node`.
