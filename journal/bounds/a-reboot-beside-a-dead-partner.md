# A node that reboots beside a dead partner must wait

Two things are promised. A majority of nodes that have kept running serves. And a node that comes back on an old disk loses no confirmed write.

Take nodes 1, 2 and 3. Node 3 falls silent, and later node 2 does. Then node 2 returns from a reboot, with all that node 1 has ever known it to hold.

- In one history both have crashed, and node 2's disk is whole.
- In the other, node 1 was cut off from each in turn. Nodes 2 and 3 were a majority, so by the first promise they confirmed a write. Then node 3 died, and node 2's machine was put back to a snapshot from just before that write.

Nodes 1 and 2 hold the same bytes and hear the same in both. If they serve in the first, they lose the write in the second.

| Try at refuting it | Why it fails |
|---|---|
| Nodes 1 and 2 first commit that node 3 has no vote | That does end this wait. But if node 3 returns and node 1 dies before its vote is back, nodes 2 and 3 are a sound majority that cannot serve. It trades one double fault for another, and breaks the first promise. |
| Node 1 vouches for node 2's log | It can only vouch for what it has seen. That is how [a clean stop](../proving-a-clean-stop.md) works, where the node tells a partner its last word. A crash has none. |
| The reboot was too quick for a write and a restore | An election and a commit take under a second, and a reboot takes longer. |
| A counter outside the disk, as in a TPM | Snapshots of virtual machines put that back too. |

So the operator, who knows that nobody restored anything, ends the wait with `--no-disk-restored`. With five replicas it takes three such faults.
`tools/bounds/reboot-beside-dead-partner-waits.py` shows the wait and its end, and `old-copy-on-a-minority.py` what it guards.
