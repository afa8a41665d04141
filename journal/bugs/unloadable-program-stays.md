# A program that the nodes could not load could not be rolled back

- **Found by** an outside test of runs and upgrades, by a model.
- **How it showed.** A program's lookup table fitted the command's heap and not the nodes'. It was saved, and after a restart the space served nothing and `rollback` failed.
- **Cause.** Nothing tried a program on a node. A rollback needed a hold, which is a revision of the present program, and a restarted node had no other.
- **Fix.** Nodes try a program before a hold. One that fails later is replaced by way of the program that runs. [The design](../turning-back.md) has the cost, and what remains.
- **Test.** `UnfinishedUpgradesTest.aProgramThatANodeCannotLoadIsRefusedBeforeTheSpaceIsHeld` and `oneThatFailsOnlyOnceItIsSavedIsReplacedAfterARestart`.
