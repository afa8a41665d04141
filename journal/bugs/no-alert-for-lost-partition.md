# No critical alert fired when all of a partition's nodes were down

**Found by** an outside test of 0.5.0, by a model.

**Showed.** With the three nodes of one partition killed, out of six, only the warning `NodeDown` fired.

**Cause.** `NoLeader` needed a live replica that knew no leader, and the group had no live replica.

**Fix.** Each node exports `groups_down`: the partitions of which its map has no holder up, and the control group while the node calls it in vain, since that group cannot put its own end on the map. The alert takes either sign, and still needs some group to be unled.

**On the way.** A lack of news was no sign of a dead control group, since the survivors answer each other.

**Not chosen.** A rule that fires whenever groups are unled and three targets are down would page for a broken scrape, and miss a partition whose nodes have been taken off the list of targets.

**Test.** `GroupsDownTest`, and a case in alerts-test.yml.
