# A burst that fitted was called full

- **Found by** a model, and listed as a known issue without a test.
- **How it showed.** While large outputs were on their way to other nodes, `await` and `cluster status` said "its memory is full (this space holds 0 MiB, and all spaces 0 of 5 MiB); raise -Xmx". The work then finished.
- **Cause.** Such outputs [count nine times](spread-outputs-end-full-node.md) against their sender's room. Every task that waited for room was taken for a shortage, also if only that estimate held it.
- **Fix.** A quota keeps apart what needs only time to arrive: those outputs, and entries that have yet to commit. If a waiting task would fit without them, its partition "holds tasks back until earlier outputs have reached other nodes", and reports no stall.
  The overhead of unacknowledged tuples still counts, since those for a later stage may wait for good.
- **Cost.** None: tasks wait exactly as before.
- **What failed on the way.** Bursts over 32 partitions of a free-running space did not show it in the simulator, since `await` then named a partition that had not answered.
- **Test.** `OtherPartitionsRoomTest.aBurstThatFitsIsNotCalledFull`. It was not tried on real processes.
