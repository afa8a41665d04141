# A cancelled drain started again

- **Found by** an outside test of the operator's commands, by a model.
- **How it showed.** `drain --cancel` succeeded in one terminal, and the `drain` that waited in another started it again.
- **Cause.** The waiting loop set the flag whenever it was missing.
- **Fix.** [A command states its wish once](../a-command-states-its-wish-once.md), and fails if the wish is gone from the map.
- **Cost.** None.
- **Test.** `ClusterCommandTest.aDrainThatIsCancelledElsewhereFailsAndIsNotStartedAgain`.
