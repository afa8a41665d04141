# An old folder's witness vouched for a copy of its successor

**Found** by the simulator, in 1 of the first 1,500 seeds of `--focus reboots`. It is mended. **Kind:** two histories of one partition. The check was the same in 0.4.0.
**Takes:** a node moves to a copy of its folder. Later, a backup of that second folder is written over the files of the first, which keeps its lock file, on a machine that has not rebooted.

**Cause.** A folder was trusted if its log reached the witness. The backup's log began as the first folder's, so it did. Its replicas were then sure under the second folder's boot ids, which the groups had named, but lacked what came after the backup.
We first suspected the new tokens, which had no part in it.

**Fix.** A start that takes a new boot id voids its folder's witness first. So a log that changes its boot id after the witness has come from another folder, and `Recovery` then disregards the witness. `OldFoldersTest` holds that.
