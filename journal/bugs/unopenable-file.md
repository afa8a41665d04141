# A file that could not be opened kept a node from starting

- **Found by** a reading of [the fix for unreadable files](unreadable-file-stops-start.md), and then shown by an outside test of the core, by a model.
- **How it showed.** Each opening of the newest segment failed with an I/O error. The node exited, though its partners held everything.
- **Cause.** Only a failed read made a file count as unreadable. And only the log said whose folder it was, so a node that could not read its only segment could not ask whether it was a member.
- **Fix.** A file that cannot be opened is unreadable from its first byte. If the log names no node, the saved map's member at the node's address is the owner. That map also gives the seeds for a node that has no `--join`. As before, nothing is deleted, and the node goes on only if the others can spare it.
- **What failed.** The first try put an empty file in its place. The error went with the name, so the node set that aside too, 27 times, and gave up. A file with no readable start is now simply missing.
- **Cost.** A node that cannot open a file and cannot be repaired now tries for 30 s before it stops.
- **Test.** `DamageTest.segmentsThatCannotBeOpenedAreKeptAndRepaired`, on real processes.
