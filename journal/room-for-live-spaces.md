# Room for live spaces

## A restore

A restore could fill a node's reserve, so that a space which tasks had grown past its quota could [come back](bugs/own-backup-quota.md). Beside a space that held 60% of the room, a copy of it reported success at 300 of 250 MB, and the live space took no write until the copy was dropped.

| Option | Why not, or what it costs |
|---|---|
| Compare the file's size with the free room first | The file does not say what its tuples and tasks take, and the live space grows meanwhile. |
| Admit imports like writes | The copy stops at eight times what is free, which leaves a larger live space past its own quota. And a lone space's backup would not fit again. |
| **While it restores, leave free a fifth of the largest live space** | Chosen. A space needs an eighth to take writes at all, so it can still grow by 7%. A cluster that was over 85% full may not fit again with all its spaces, unless the largest is restored last. |

Each node works that out for itself, and tells its leaders in the allowance that it already sends. So no byte is new. Disks are not covered: there a restore stops where writes do.

## A move

Three nodes that joined nine full ones once got 12, 12 and 13 replicas, where 9 is even, and refused writes for 44 s. A script with no other load did not show it again.

The planner turns a move away from any full node among its targets, and that includes the replicas that stay. In a full cluster each moving group therefore took all three new nodes, up to 100% of their room, by reports that may be an eighth out.
Whether that overfills them depends on the partitions' size: on paper 36 partitions ended evenly, and 24 filled the newcomers. A turn now stops at 85%, unless the group would otherwise lack a copy.
That was found and tested on paper, in `RoomTest`, and not on real nodes.

A repair or a drain may still take a node's last room. A missing replica risks data, while a full node only refuses writes.
