# Completed leases' outputs ran another partition's nodes out of memory

- **Found by** an outside test of the core, by a model.
- **How it showed.** On six nodes, a worker completed jobs of partition 0 with outputs for partition 1. Every call succeeded until partition 1's nodes died.
- **Cause.** Only the job's partition was asked for room.
- **Fix.** A completion is refused as `full`, and keeps its lease, if an output's partition has said that it is out of room and lies on other nodes. On shared nodes the job's own check covers both, so a full queue still drains.
- **Cost.** At first it also [refused the completions that would make room](full-partition-refuses-its-cure.md). A new leader learns of the shortage from its first output's acknowledgement.
- **Test.** `OtherPartitionsRoomTest`, with and without runs.
