# After a power cut a small node died at every start

- **Found by** reading, by a model, and then shown on real processes by an outside test.
- **How it showed.** Heaps of 500, 500 and 96 MB held 170 MB, and all three nodes lost power. The small one ran out of memory about 13 times in a minute, and the space stayed down.
- **Cause.** All voters were unsure, so the first commit needed the small node. It abstains only if it knows that it is outgrown, and no leader could tell it before that commit. It saved the entries, so each start began fuller.
- **Fix and cost.** Those of [a restarted leader's log](restarted-leader-ends-small-node.md): the node stops taking entries and abstains, and the other two commit.
- **Test.** `FullNodeTest.afterAPowerCutTheLargeNodesServeWithoutTheSmallOne`.
