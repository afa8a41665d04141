# While one node was full, no backup could be restored

**Found** by an outside test of the operator's tools, by a model.

**It showed** on five nodes, one with a nearly full disk: every restore failed within seconds, and a new space refused writes until its replicas had moved.

**Cause.** A new space was placed on every node that was up, whatever it had reported.

**Fix.** The ring leaves out full nodes, if the others are enough for the replicas. A node reports within a second that it has become full or ceased to be.
A report that counts a space which has since been dropped is not believed, or a restore straight after a drop would be squeezed onto too few nodes.

**Cost.** If the full node was its zone's only one, two replicas shared a zone. That was [a bug of its own](new-space-skips-a-zone.md).

**Test.** `RoomTest.aNewSpaceKeepsOffAFullNodeUnlessWhatFilledItHasBeenDropped`.
