# Status said `healthy` while runs stalled, and with one copy left

**Found by** a model that read this journal against the known issues of 0.5.0.

**Showed.** With a paused rule holding up a run, `/v1/cluster` gave both `stalled` and `healthy`. After two of three nodes had been removed, it gave `healthy` and no problem.

**Cause.** One field answered two questions: whether all is well, and whether the replicas have caught up so that a roll may go on. It was computed for the second.

**Fix.** `Verdict` answers the first, for the command and for HTTP. The old meaning is the new field `replicated`, which is all that `cluster up`, `roll` and `chaos` wait for. The probes never used either.
A cluster counts as left with one copy if it has one node and its map records a removal. One that was made with one node, or only ever drained, has that size by choice, and gets the warning as before. So does one with two nodes.

**Cost.** A script that waits for `healthy` now also waits while a run is stalled, as during a long load, and after a removal that leaves one node, until a second has joined.

**Tests.** `HttpAndCommandsTest.aRunThatCannotEndShowsInTheSurveyAndTheMetrics` and `ClusterCommandTest.statusNamesWhatIsMissingAndRemoveEndsTheWait`.
