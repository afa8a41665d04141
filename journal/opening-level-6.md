# Level 6, and the end of 0.4.0's processes

## The problem

Several fixes after 0.5.0 need bytes that it cannot read, so they need a level. Separately, five known faults needed a running process of 0.4.0: its given-up calls could overwrite later writes,
its leaders removed rows under an old key, its nodes did not mark emptied disks, its command discarded Meridian's repairs, and its `restore` hid an accepted loss.
A reading of the project's own records, by a model, listed them. None can be mended in a process that is already released.

## Options

| Option | Why not, or what it costs |
|---|---|
| Delete level 4's writers, as planned at 0.5.0's release | A folder of 0.4.0 or before must elect a leader and commit at level 4 before `finalize` can raise it. |
| Keep admitting 0.4.0 at level 4 | Its faults stay, and each fix must be judged against two older releases. |
| Keep the writers, and refuse the processes (chosen) | 0.4.0 upgrades with a stop, or through 0.5.0. |

`Speaks.isAdmitted` is the one rule for peers and clients. `Caller.isUpgradedClient` went, since every admitted client is one.

## Traps

- `cluster roll` would have restarted one node of a 0.4.0 cluster, which nobody could then reach, and waited ten minutes. `--back-to` accepted any folder while the level was not the newest,
  so it would have sent a cluster at level 5 to 0.4.0. Both now refuse before they stop a node.
- The first draft refused 0.4.0's clients as a finalized cluster does, with "send it again later". With one new node among two old ones, an old client then asked that node for ever, and a write failed
  although its partition had a leader. The test on real processes showed it. Such a client is now redirected.
- The simulator's audit allowed everything from level 5 on. It now compares each mark with the level. Seeds that start at level 5 are drawn from those that started at the newest, so every seed that started at level 4 still does.
- `GrownCodec` has two shapes. A field of level 6 in the cluster map would have been written at level 5 whenever a token exists. The codec now refuses such a record.

## Tests

`LevelsTest`, `HostTest.processesThatAnnounceNoLevel…`, and on real processes `tools/rolling/with_a_stop.py`. `HostTest`'s hand-made frames named no level, and now name one; what they assert is unchanged.
