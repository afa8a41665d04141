# When most of a group's disks are emptied

## Problem

After a reboot of all machines no disk can be trusted, so [a quorum of every voter](the-restart-rule.md) may elect. That is safe only if one holder of each commit still has it.
With two of three disks emptied, the same quorum elected the third, whatever it lacked.

On three processes of 0.4.0, node 3 was killed, a write got 200, and nodes 1 and 2 came back on empty folders. Status said "The cluster is healthy", and the tuple was gone.
No era began, so the rest of the space never learned that a partition had gone back.

## Who knows that a replica has lost something

| Option | Verdict |
|---|---|
| The candidate sees that a voter's log is empty. | A founder that was down when its space was made looks the same, so one emptied disk beside it would stop a group that has lost nothing. And a deposed leader can fill one empty disk before it meets the other, and so wipe out the evidence. |
| The log records who has held entries. | The survivor's log is the one that is behind. |
| The control group notices the new folder. | It is often one of the groups that wait. |
| **The node itself** | Chosen. An empty folder takes its place from a map, and whatever that map places on the node was on an earlier folder. Recovery likewise knows which logs it has cut back. |

## How it says so

A new kind of vote could be sent only after `cluster finalize`. Acknowledgements would need a new kind too, and the mark would need a place on disk.
The boot id is already in all three, and is opaque to 0.4.0. So 24 of its bits now hold a pattern while the replica is *amnesic*. That leaves 39 random ones, and one ordinary id in 17 million
has the pattern by chance, which is harmless alone. The mark outlives reboots, and ends when the replica is sure.

Candidates and leaders apply one rule, in `Amnesia`. A leader needs it as much: it may have been paused while the others elected a successor and committed.
Half of the voters are too many, since two of four can remove a third and then commit alone. A replica whose new boot id is in a committed entry does not count, so disks that are emptied in quick succession stop nothing.

## The remedy

`cluster remove --accept-data-loss` would have worked, but only on stopped nodes, which a StatefulSet restarts. `cluster accept-data-loss` sends the same request with no nodes in it.
Each replica enters the next era, and only then takes an unmarked boot id. So no leader can count on it in the old era, and a later loss asks again.

Making the best copy the only voter was the other way. But another survivor that stands meanwhile looks like a second history, and the group would confirm writes on one disk.
That is kept for a copy that has missed a move, where status used to advise stopping a healthy node in order to remove it.

## Wrong guesses

- **"A node that has just joined holds nothing."** The version that admits it often places the control group on it too. Such a map now marks nothing.
- **"A new cluster has no emptied disks."** In seed 25 with the focus `LEVEL_4`, two nodes lost power after their admission and before they had saved it. A space was placed on them, and they came back empty.
  The mark now ends if a map that names the new folder shows that the group has never reported a leader. An older map cannot be believed, since the survivor may have died just after the space was made.
- **"A learner can always have been promoted unseen."** Two of 400 storms with one emptied disk then waited, while the control group grew from two voters to three. Beside two voters, a learner now counts only if the log names an earlier boot id for it.
- **"Recovery knows every replica that it has cut back."** It knows nothing of those that came after the damaged byte. On three processes, with one disk emptied and one bit flipped early in another's log,
  only the control group waited, and a space served without 40 of its 120 confirmed tuples. A node whose log has lost its end now marks what its map places on it, as an empty one does.

## What remains

- Old copies on a majority of disks look like a reboot of all machines.
- A node of 0.4.0 neither sets nor reads the mark, so a group with one may behave as in 0.4.0.
- Two more gaps were closed later: [a new partition](bugs/new-partition-without-control.md), and [a restart before the lost replicas were marked](a-verdict-that-lasts.md).
- A node that crashes in its first join can still be taken for emptied. If one of only two voters is emptied then, the group waits though nothing is lost. None of 2,500 such storms met it.
