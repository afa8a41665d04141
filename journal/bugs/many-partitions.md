# Creating 3,000 partitions hung three nodes

- **Found by** an outside stress test, by a model.
- **How it showed.** The deploy failed, and minutes later the nodes still gave each other up.
- **Cause.** Each change of a new group made its node walk all of them, on the thread that sends the beats. Missed beats caused elections, and so more changes.
- **Fix.** A change looks only at its own group. The whole walk is left to each beat and each new map. In the simulator, creating 800 partitions allocated 23 GB before and 0.4 GB after.
- **Test.** `ManyPartitionsTest.eachPartitionOfANewSpaceCostsAboutTheSameHoweverManyThereAre`.
