# Ordinary tasks of a left-out bag could not be discarded

- **Found by** a model that checked [an earlier fix](rollback-lets-never-discard-go.md).
- **How it showed.** After a rollback had left a bag out, a `write` token's discard was forbidden, 0.5.0's "discard all" was half made, and a restored space refused every "discard all".
- **Cause.** A leader did not know whether the bag had been `neverDiscard`, so only an admin's override got past it. A restored space has no history for the client to ask.
- **Fix.** The node asks the history itself, in `LeftOutBags`, as the client does. The client's overrides, one call for each task, are gone.
  From level 6 on, a backup names its `DiscardableBags` after its layout, and so they are in the first revision of the copy's history.
- **Considered.** A mark in every layout says nothing of what 0.5.0 left out, and helps nobody before `cluster finalize`.
- **Cost.** The first such discard at a node waits for the control group and an earlier jar. A backup of a space that has had a second revision loads its program.
- **Open.** Nothing can tell for a backup from before level 6, or once the history has forgotten the program. The discard is then refused until a program with the bag is deployed.
- **Test.** `UnparkingAcrossDeploysTest`, and `DoorsTest.aLeftOutTypeIsJudged…`, which now uses a `write` token.
