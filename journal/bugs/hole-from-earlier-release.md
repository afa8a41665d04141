# A hole that a failed sync had left under 0.4.0 survived the upgrade

- **Found by** a reading of [what a start may trust](../after-a-failed-sync.md), by a model.
- **How it showed.** Only in a model of the disk. 0.4.0 built on bytes that Linux showed but had never written. After the upgrade they were in an older segment, which no start wrote again, so the next reboot lost them.
- **Cause.** A start assumed that every segment but the newest had been synced.
- **Fix.** A start writes every segment again if it finds a witness of 0.5.0 or earlier. Such a witness lasts just as long as the cached bytes can, and the start replaces it, so this happens once.
- **Open.** A node that loses its witness in the upgrade, as in a new container, does not do this. If the kernel has dropped the bytes, they exist nowhere. In both cases the start that meets the hole reports it.
- **Cost.** The first start of an upgrade copies the node's log, which on a large node is 512 MiB or more.
- **Test.** `FailedSyncTest.aHoleThatAnEarlierReleaseHasBuiltOnIsFilled`.
