# A backup replaced the link or the pipe that it was sent to

**Found by** an outside test of the product's assumptions, by a model.

**How it showed.** `blackboard backup link`, where the link led to a file in another folder, exited with 0. The link had become a plain file, and the
file behind it still held the old backup. A named pipe was replaced too, and its reader got nothing.

**Cause.** A backup is written beside its name and then renamed. A rename replaces the name itself, whatever it is.

**Fix.** `net.UsersFiles.toReplace` follows links to the file, also to one that does not exist yet, so the new file is written and renamed in that
file's folder. A pipe or a device is refused: a backup appears only once it is whole and synced, which neither can give.

Of the other renames, only the renewal of a member's certificate is in a folder that a user arranges, and it uses the same function. The rest are
of a node's or a local cluster's own files. The commands that write a file in place already go through links.

**Cost.** None.

**Test.** `SnapshotsTest.aBackupReplacesTheFileBehindALinkAndNeverAPipe`.
