# A waiting `cluster remove` expelled the node's replacement

- **Found by** an outside test of the core, by a model.
- **How it showed.** A replacement joined under the same id before the command had ended, and was removed too.
- **Cause.** The command looked the id up in each new map, and asked again.
- **Fix.** [A command states its wish once](../a-command-states-its-wish-once.md), and about one admission. So does `drain`, and neither clears away the folder
  of a successor.
- **Cost.** None.
- **Test.** `ReturningMachinesTest.aRemovalThatIsStillWaitingSparesASuccessorUnderTheSameId`.
