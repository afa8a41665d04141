# A row's write never passes a steady backlog at its key

- **Found by** an outside test of the core, by a model. It is open.
- **How it shows.** A key always has 20 s of triggers that use its row. The row's write over HTTP got `outcome_unknown` after about 8 s, at every try for a minute, with the words "node 1: it does not answer". Behind 2 s of triggers it is confirmed.
- **Cause.** From reading: a write waits for the earlier triggers at its key, and each try gets a new fence (`AwaitsTriggers`), so it starts again at the end of the line.
- **Test.** The script `write-never-passes-backlog`, which is expected to fail.
