# `cluster remove` needed a drop, which needed `remove`

- **Found by** an outside test of the operator's commands, by a model.
- **How it showed.** Three of four nodes were lost. `remove` advised dropping a space that had lost whole partitions, and `drop` needed the control group, which
  waited for `remove`.
- **Cause.** One group without a survivor stopped the whole command.
- **Fix.** Under `--accept-data-loss` such a partition is a loss like any other. The command frees the rest, names it, and does not wait for it. It never starts
  again empty. The removed nodes stay in the map until its space is dropped, and that drop does not wait for them.
- **Cost.** None.
- **Test.** `ClusterCommandTest.aPartitionWithoutASurvivorDoesNotKeepTheRestFromBeingFreed`.
