# A member is an id and the version that admitted it

## The problem

Three executions on 0.2.0 broke the promises with no disk lost.

| Execution | Result |
|---|---|
| Node 4 dies and leaves the map. A new machine is given "the highest id plus one", 4. The old one returns. | Both acted as node 4, and 7 to 13 of 60 acknowledged writes were lost. |
| Two of three nodes are removed, and later boot. | They elected each other before they asked anyone. A tuple was taken twice. |
| Five nodes split three to two. The three drop a space and deploy it again. | The two went on serving the old space under that name. |

The restart rule asks whether a disk is the one that a node last wrote. Nothing asked whether the node, or the
space, was still part of the cluster.

## Nodes

| Option | Verdict |
|---|---|
| Only remember the highest id | Not enough. A 0.2.0 cluster has forgotten it, and `--id` and local clusters choose their own. Kept as a courtesy, so that a late `drain 4` hits no other machine. |
| Refuse `--id` of any departed node | A local cluster ties ids to ports and folders, and a node that was down for an hour could never start again. |
| Put an incarnation in every Raft member | Changes every group's stored log. To a group, a new incarnation is only a node that deleted its replica, which epochs and boot ids already cover. |
| An incarnation in the map, checked when nodes meet | Kept. It is the map version that admitted the node, so a judge can tell "I am behind" from "you are gone". |

All members that 0.2.0 admitted have incarnation 0, so two machines to which it gave one id look alike. They differ in their
boot ids. A folder therefore lists its last eight, and the map has the member's last. A claim from another address that
lacks that boot id is *superseded*. This also covers a machine that was replaced with `--id` while it was still a member.
Such a node stops and deletes nothing, since an old backup restored at a new address looks the same. Only a departure,
which the map proves, empties a folder.

The question at a restart waits for every answer, or 3 s. A majority would not do: the removed nodes were the majority.
Nodes answer it while they ask it, or a survivor that boots with them would count as silent. The wait made a node that had
lost its map miss the 5 s in which it must find another, so that node now asks its seeds before the control group.

We first meant a removal to shut a node out at once. But without `--accept-data-loss` the command may tell the operator to start
that very node, so it takes effect at once only with the flag.

## What no node can know

A node acts on its disk and on the messages that it gets. In each row, both are the same in the two executions.

| It must serve when | It should refuse when | What is done |
|---|---|---|
| Two of three nodes run, and the third is dead. | The third is only out of reach, and an operator has told it that these two are dead. | `cluster remove` refuses a node that answers. Removed nodes leave at their first word with a survivor, and after a reboot they wait for every voter. A forced drop is the same. |
| A cluster's only node reboots. | Its folder is a copy from before the cluster grew, and no other node calls it. | It waits for its `--join` addresses. It also listens for 1.3 s, since running peers dial a lost node every second. |

Refusing in the second execution would mean refusing in the first: no failure tolerated, or no reboot. Leases with clocks do not help,
since the majority would grant its own, and a lone node has nobody to ask. Only something outside the cluster could, such as switching the machines off.

Before it listened, a restored first node without `--join` elected itself although its peers were running and reachable
(`ScriptedFaultsTest.suchADiskLeadsNothing…`). Listening costs a lone node 1.3 s at its first start after a reboot.

## Spaces

| Option | Verdict |
|---|---|
| Partitions hold a lease from the control group | Puts that group on every task's path, and trusts clocks. |
| Seal each partition, then drop | An interrupted drop leaves leaderless groups that look like a fault. |
| Only make clients confirm names | Handles that are already open, as in a node's HTTP service, still reach the old space. |
| Drop, keep the name taken, and free it once no partition has a quorum left | Kept. The price is that a drop waits, so there is `--force` for nodes that are stopped. |

After a forced drop only the client's check is left. Asking the control group alone would stop every new client whenever two
of its voters are down, so most nodes answering also counts.

## Tests

`IncarnationTest`, `DepartedTest`, `DroppedSpaceTest` and `ReturningMachinesTest`. The first execution above now loses none of
42 acknowledged writes. We also ran it on real 0.2.0 folders: where 0.2.0 had reused the id the old machine stopped as superseded,
and where it had only forgotten it the two machines became nodes 5 and 6.
