# Above eight nodes, a program that one could not load left the space held

- **Found by** an outside test of the core, by a model.
- **It showed** on nine nodes, of which one had a smaller heap. A deploy that needed a hold ended as unknown, and every partition refused writes until a rollback.
- **Cause.** Only the first eight nodes tried the program, and a sealed hold ends only in the new program.
- **Fix.** Before a hold, all of the space's nodes that are up try it (`Revisions.tryOnAllNodes`), as many at once as 16 MiB of jars allow, and at least eight.
  A silent node still counts as able, since a deploy must work while a minority is lost.
- **Cost.** Such a deploy loads the program once more on every node, and waits for the slowest, for up to 8 s in each wave. Not measured.
- **Test.** `UnfinishedUpgradesTest.beforeAHoldEveryNodeOfALargeClusterTriesIt`.
