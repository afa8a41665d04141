# What the outside check lacked

[The outside check](outside-check.md) passed 0.3.0, which had over a hundred bugs. It never made the requests or the faults that found them.
Five were added, each from the script that first showed a bug.

| Verdict | What was missing | The bug |
|---|---|---|
| `given-up` | Its takers hung up only while they waited, never at the moment of the reply. | [A cancelled take lost a row](bugs/cancelled-take-loses-row.md) |
| `moved` | Only tasks ordered changes on two partitions, never a client. | [A scan showed a state that never was](bugs/scan-shows-state-that-never-was.md) |
| `image` | No follower that still ran fell so far behind. | [An image after patches ended the node](bugs/image-after-patches-kills-node.md) |
| `earlier-folder` | Old files were put back in place, where the witness notices them. | [An earlier folder was trusted](bugs/old-folder-trusted.md) |
| `rebuilt` | Backups were restored only into the living cluster. | [Calls went to another space](bugs/client-writes-into-another-cluster.md) |

Each of the five breaks on 0.3.0. There `earlier_folder` ended a node, whose committed entry a leader contradicted.

The first `outrun_follower` passed on 0.3.0, though its follower needed an image. It changed the row fifty times in each write, and took no snapshots
around the pause. With one change in each write, and counts on both sides, the follower exits as it did in the bug's script.
