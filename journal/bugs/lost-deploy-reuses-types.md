# After an accepted loss, one type's tuples are read as another's

**Open.**

**Found by** a model, by reading, and then shown on six real nodes.

**How it showed.** A deploy added the table `Salary` to a space on nodes 4 to 6, and 100 rows were written. The control group's loss was accepted while those nodes were down, and its survivor had missed the deploy.
They returned, and a deploy added the table `Bonus`. It had 100 rows.

**Cause.** The control group went on from a layout without `Salary`, and gave its id to the next new type. `cluster remove` asked only for the nodes of groups that waited for a removed one.

By reading, the same holds for a field or a constant that the lost deploy added.

**The attempt.** If the control group was at risk, `Removal.plan` also demanded that the nodes of every partition without a running majority be started or named. Their maps then brought the deploy back, and `Bonus` was empty.
It was undone. An operator who cannot start those nodes yet would have to leave the control group down, or give up their sound data. The manual allows that removal, and `LostMovesTest.aPartitionWithNothingOnTheLostNodesLosesNothing` failed.

**What could be done.** Ids cannot leap as revisions do, since they index the layout, and added fields have no ids. A partition stores the spec that it runs, so after a leap it could report a layout that the map lacks, as it reports a lost move.
The control group would adopt that, and a deploy that extends a layout would wait until every partition had run a revision from after the leap. That takes a new report, and was not tried.

**Test.** `tools/known-issues/lost-deploy-reuses-types.py`, an expected failure.
