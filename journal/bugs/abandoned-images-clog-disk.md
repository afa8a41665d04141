# Copies that were given up still clogged their receiver's disk

**Found** by the simulator's seed 1700064419, at 0a1c911e7, in the last check of 0.7.0. It is **open**, and traced only in part. **Kind:** a stall. No promise was broken.
**Takes:** a replica moves during minutes in which leaders change every few seconds.

**What is known.** The copy to the new replica began again dozens of times, and each attempt sent it up to a window of pieces. `CheckpointWriter` still writes the queued pieces of a copy that has been abandoned, and a node's `Chores` run one at a time.
After the storm, the receiver was still writing the first pieces of about 14 old copies every 30 s. So each new copy had nothing written within its 30 s, and was given up too. The backlog seemed to be shrinking.

**What is not.** The partition also refused calls with "too many calls waiting" for the whole minute, with a queue of only 831 bytes. The receiver led the space's other partition, and its maps and checkpoints wait in the same line. That may be the link, but it was not shown.

**To try first:** skip an abandoned writer's pieces, without a trip to the background for each.
