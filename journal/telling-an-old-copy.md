# Telling an old copy from a reboot

## The problem

An old copy of a data folder must count as having lost data wherever anything shows its age. Four bugs let such evidence slip.
But a folder that was only mislaid, while its node ran on an empty one, has lost nothing. Status tells the operator to put it back, so that must work.

## Options

| Option | Verdict |
|---|---|
| Compare the node's id in the witness or the map. | It condemns the mislaid folder too. |
| Give each folder an id of its own. | New bytes, so it would protect nobody before `cluster finalize`. |
| **Let a folder's boot ids share their top 24 bits.** | Chosen. The witness and the map hold the boot id already, and to 0.5.0 it stays a random number. |

So a folder is old if the witness has a related boot id and a later position, or if a newer map names a related boot id that the folder never had.
An unrelated one in the map says only that the folder may lack whole replicas.

## Wrong guesses

- **"The copy will see the newer map in time."** An election is faster than the search for a map, and the copy's own announcement overwrites the evidence.
  So the peer that has the map refuses the copy's link until the copy has fetched it. Maps travel on connections of their own.
- **"The survivor has the newer map."** It saved such a change only within 30 beats. Two of seven generated cases killed it before that. A partner's new boot id is now saved at once.
- **"A folder's last eight boot ids are enough."** A storm cut all power twenty times. An early announcement committed only afterwards, and seven sound folders took themselves for copies.
  A folder now keeps up to 64 until the map has its last, and concludes nothing from a full list.

## Putting the original back

A related boot id in the map shows that two folders have parted, not which of them is old. But a copy that the witness has found out starts wholly amnesic, like an empty folder. So its original is only mislaid.

| Option | Verdict |
|---|---|
| Give such a copy an unrelated boot id. | The same copy, restored once more, would then pass. |
| **Let the copy's witness keep the original's boot id and end.** | Chosen. Only one folder ever writes under a boot id, so a folder that matches both has all that the original acknowledged. |

The original then takes the copy's boot id for one of its own, and may lack replicas. In the groups where the copy has caught up, the peers' logs still make it amnesic.

The copy forgets the original once it has no amnesic replica, or a loss is accepted. From then on the original is refused rightly, even if nobody wrote: the copy has given out versions of a later era, and going back to earlier ones in silence would mislead whoever holds them.

## What cannot be told

Take two histories. In one, the machines lose power at some instant and come back. In the other, their disks are copied block by block at that instant, they go on writing,
and then they are rebooted on the copies. If no other node has heard from them in between, every disk and every memory is the same in both. Whatever a node does in one, it does in the other.
So it either serves old data in the second, or waits for an operator after every power cut. It serves.

The same holds for a copy from a node's time alone, on a rebooted machine, without `--join`: until a peer's packet arrives, it is a lone node that has rebooted. A longer wait only moves the limit.
Noting the `lock` file's inode in the folder would tell a copy by files from the original, but not an old copy from a current one. It would stop every lone node that is moved to another disk.

## Cost

Putting older copies back now asks for an accepted loss in more cases. A node saves its map whenever a partner reboots.
The shared bits begin with this release, so a reboot under 0.5.0 still hides a copy from the witness and the map.
