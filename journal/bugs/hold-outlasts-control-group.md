# A deploy's hold lasted as long as the control group was down

- **Found by** an outside test of leads in the core, by a model.
- **How it showed.** A deploy was killed in its hold, and then two voters of the control group. No partition took a write.
- **Cause.** Only the control group could end a hold, since only it knew whether the deploy had been saved.
- **Fix.** A deploy seals its hold before it is saved, and a partition lets any other lapse after 15 s. [The design](../turning-back.md) has the cost, and what remains.
- **Test.** `UnfinishedUpgradesTest.aHoldLapsesWithoutTheControlGroupOrPartitionZero`, `tasksGoOnAfterSuchAHoldWhilePartitionZeroWorks` and `aDeployIsNotSavedOnAHoldThatHasLapsed`.
