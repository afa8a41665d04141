# Every local user could read the data folders

**Found by** an outside reading of the product against its manual, by a model.

**How it showed.** Data folders and logs had the modes that the umask gave, so credentials kept nobody from the tuples.

**Cause.** No mode was set. Backups were private already, as temporary files are.

**Fix.** A node closes its folder and its log to others each time it starts, which also mends those of earlier releases.

That was not enough. A node cannot close a folder that it may write only through its group, as on a Kubernetes volume with `fsGroup`, and
the files in it still had the umask's mode. Logs and credentials were also open for a moment before they were closed. Now every such file is
created for its owner alone, and a start closes the files that it finds.

**Cost.** A tool that read them as another user needs the owner's rights. A folder that is not the node's own user's is left as it
is.

**Test.** `PrivacyTest.dataAndLogsAreTheirOwnersAloneAlsoIfAnEarlierReleaseMadeThem`, and `FolderDiskTest` for the files.
