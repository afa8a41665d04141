# Nothing named a half-done upgrade

- **Found by** an outside test of the operator's commands, by a model.
- **How it showed.** The manual promised `run one release on both` in a log. It was in none, and status showed a network fault.
- **Cause.** Those words were in the peers' hello, but the connection's greeting is checked first, and its version had risen too.
- **Fix.** The greeting's refusal has the words, and a node sends its own greeting before it hangs up, so that the older end can name the versions. Status
  [listens for greetings](remove-takes-old-release-for-dead.md) and puts such nodes first. A released node's wording cannot change, so the manual now says whose
  logs have the line.
- **Cost.** None.
- **Test.** `FrameDecoderTest.anotherVersionIsNamed`, `ClusterCommandTest.aNodeOfAnotherReleaseIsNamedAndIsNotTakenForGone`.
