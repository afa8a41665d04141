# One node's tight disk got every incident refused

- **Found by** an outside check of [the fix for incidents' room](incidents-fill-space-for-good.md), by a model.
- **How it showed.** One node of three had 120 MB of its disk free. The cluster was healthy and saved traffic, but an incident on one edge got 503.
- **Cause.** `NodeRooms` took a node's capacity for a limit. On a disk that is only a plan, for a checkpoint and a log of thrice its size. It also let one disk speak for a majority.
- **Fix.** A disk that is not full has room for at least 4 MiB. And disks count only where half of a partition's replicas lack room, since a node that alone is full withdraws. This holds for new edges, origins and timed speeds too.
- **Cost.** A large request can fill the tight disk, as any other write can.
- **Test.** `NodeRoomsTest.aTightDiskTakesALittleAndStopsNothingWhereAMajorityHasRoom`.
