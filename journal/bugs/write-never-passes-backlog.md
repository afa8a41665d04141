# A row's write never passes a steady backlog at its key

- **Found by** an outside test of the core, by a model.
- **How it shows.** A key always has 20 s of triggers that use its row. The row's write over HTTP got `outcome_unknown` after about 8 s, at every try for a minute, with the words "node 1: it does not answer". Behind 2 s of triggers it is confirmed.
- **Cause.** From reading: a write waits for the earlier triggers at its key, and each try gets a new fence (`AwaitsTriggers`), so it starts again at the end of the line.
- **Fix.** A leader remembers the ids of the last 1,024 changes whose copy had ended by the time its fence passed. A later copy needs no fence. Admission by delay could not end this, since the rule keeps the backlog up by itself.
- **Cost.** A write that is repeated under its key may pass triggers that came after its first try.
- **Test.** `BurstsTest.aRepeatedWriteKeepsItsPlaceBehindTheTriggersAtItsKey`.
