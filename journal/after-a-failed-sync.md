# What a start may trust after a failed sync

## The problem

When a sync fails, Linux marks the pages clean and keeps them in its cache (Rebello and others, "Can Applications Recover from fsync
Failures?", USENIX ATC 2020, as a design review of 0.4.0 reported it). The node stopped, rightly. But its next start read the unwritten
tail of the log from the cache, synced the file, which then wrote nothing, and built new segments on that tail. A later power cut opened a
hole under acknowledged entries. The hole was detected, so peers repaired it, but a lone node lost the entries.

No test could see this. In both test disks the next sync saved what the failed one had not, and the simulator also dropped the cache after
every failed sync. With the disks corrected, four of the five tests in `FailedSyncTest` failed, and so did `StorageFuzzTest`, which now fails
syncs too.

## Which files

| File | Can a failed sync leave it trusted? | A start now |
|---|---|---|
| The newest segment | Yes: its tail, and its name. | Writes it again, if it goes past `synced`. |
| Older segments, checkpoints | Not while the node runs, since each is synced before anything refers to it. But the sync at a start on a fresh copy can fail. | Syncs them. It leaves `unfinished-start` meanwhile, and a start that finds this writes them all again. |
| Blobs, `synced` | Their names. In a fresh copy, nothing synced them at all. | Writes them again. They are small. |
| The folder | Two threads sync it, and the kernel tells only one of a failure. | Nothing: a failure now repeats for the rest of the process. |

## Options

| Option | Why not |
|---|---|
| Drop the cache, or read with `O_DIRECT` | `posix_fadvise` is only advice, and not every file system has direct reads. Every restart would also read the whole folder from the disk. |
| Cut the log off at `synced` | After a reboot that mark is behind what was acknowledged, and a start cannot tell a reboot from a failed sync. |
| Write everything again whenever there is no witness | Every reboot would write the whole folder. |
| Rename each file away and back, to renew its name | It needs no room. But a kill in between hides the file from 0.4.0, to which an operator may go back. |
| Only overwrite in place | It does not renew the name. It remains the way on a full disk. |
| **Copy the checked frames, sync, and rename over the file** | Chosen. It costs at most one segment and the blobs. |

The copy checks each frame again. Otherwise the kernel could drop a clean page between the first reading and the copy, and the start would
go on from bytes that the copy lacks.

## What is left

- The tests use models. No real device was made to fail.
- On a disk with no room, names are not renewed. As far as we know, journalling file systems stop taking writes when they cannot save a name.
- A hole that 0.4.0 has already built on stays until the next reboot shows it. Peers then repair it.
