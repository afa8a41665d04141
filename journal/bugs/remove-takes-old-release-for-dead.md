# In a half-done upgrade, `cluster remove` made two live clusters

- **Found by** an outside test of the core, by a model.
- **How it showed.** With one node of three upgraded, status called the others down, and `remove --accept-data-loss` gave them up. They went on serving, and
  could never hear of it.
- **Cause.** A refused greeting counted as silence.
- **Fix.** Commands listen for the greeting of each silent node. `remove` refuses one that greets as another release, or shows other credentials, with the flag
  too. They send no greeting of their own, because a released node that reads a wrong one may hang up before it has sent its own.
- **Cost.** Up to two seconds more for a command that meets a silent node. If another cluster's node with other credentials has taken a lost node's address, it
  must be stopped before the removal.
- **Test.** `ClusterCommandTest.aNodeOfAnotherReleaseIsNamedAndIsNotTakenForGone`, and `NioNetworkTest.aNodeWithOtherCredentialsIsToldFromOneThatIsGone`.
