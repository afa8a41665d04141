# After an accepted loss, one type's tuples were read as another's

**Found by** a model, by reading, and then shown on six real nodes.

**How it showed.** A deploy added the table `Salary` to a space on nodes 4 to 6, and 100 rows were written. The control group's loss was accepted while those nodes were down, and its survivor had missed the deploy.
They returned, and a deploy added the table `Bonus`. It had 100 rows. The same held for a field or a constant that the lost deploy had added.

**Cause.** The control group went on from a layout without `Salary`, and gave its id to the next new type. Ids cannot leap as revisions do, since they index the layout, and added fields have no ids.

**The attempt that failed.** If the control group was at risk, `Removal.plan` also demanded that the nodes of every partition without a running majority be started or named. Their maps then brought the deploy back, and `Bonus` was empty.
It was undone. An operator who cannot start those nodes yet would have to leave the control group down, or give up their sound data. The manual allows that removal, and `LostMovesTest.aPartitionWithNothingOnTheLostNodesLosesNothing` failed.

**Fix.** A partition stores the spec that it runs. It now keeps in that spec's layout whatever its earlier one had, just as a rollback does. Once the map shows an accepted loss, a deploy that would add to the layout first asks every
partition for its spec. It saves what they know as a revision of the present program, and is then defined on that. So `Salary` is a type that has been left out, and deploying it again shows its rows. A backup carries the same layout, since its tuples may have the lost fields.

The row and the request are 0.4.0's, so this works at level 4. A leader or a deploy of 0.4.0 itself still forgets.

**Not taken.** Letting a partition refuse to get ready for a conflicting layout needs a new row and a new report. It also comes too late: the wrong layout is in the map by then, and layouts only grow.

**Cost.** In a cluster that has ever accepted a loss of its control group, such a deploy is refused while a partition cannot answer. Otherwise it would have been saved, and have waited for that partition.

Key functions had [a like fault](lost-deploy-changed-key.md).

**Test.** `LostLayoutsTest`.
