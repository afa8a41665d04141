# An old copy of a folder can pass for a reboot

In one history the machines lose power and return on their own disks. In the other they go on to confirm writes, and return on copies from before those. If no node that knows of the later writes can be reached, the disks, the arguments and the packets are the same. A system that serves in the first history loses writes in the second. That covers copies on most of a partition's nodes, and a copy of a node that was alone and is started without `--join`.

| Try at refuting it | Why it fails |
|---|---|
| Wait for every replica after a reboot | It does. The third may have been down during the later writes. |
| Tell nodes outside the group of each commit | A cluster of three has none, and all may be restored together. |
| Tie the folder to its inode, or to the machine | A snapshot of the block device keeps both. Only a counter in hardware would do, which most machines lack. |
| Have clients remember versions | A new client remembers none. |
| Always ask an operator after a reboot | No cluster would come back from a power cut by itself. |

**The safer default.** A cluster that has shrunk to one node now waits for its `--join` addresses, as one that was always alone does. This was left out before, since that list often still names the departed. Status says which addresses it waits for.

`tools/bounds/old-copy-on-a-minority` and `moved-node-waits-for-its-join` keep the promise up to the bound, and cross it with `CONTROL=1`. `OldFoldersTest` has the copy that goes on alone.
