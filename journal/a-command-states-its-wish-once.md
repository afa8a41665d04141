# A command states its wish once

In 0.3.0 the membership commands each kept a truth of their own: a loop that asked again until it saw what it wanted, the list in `cluster.json`,
a head count. Nothing compared those with the map, and a dozen bugs came of it. Now the map is the only intent.

| Rule | Ends |
|---|---|
| `drain` and `remove` ask once, and then watch. A wish that vanishes from the map was overruled. | [drain-cancel](bugs/drain-cancel.md) |
| They mean the member that had an id when they began (`Leavers`). | [remove-follows-id](bugs/remove-follows-id.md), [remove-deletes](bugs/remove-deletes.md) |
| `scale` and the autoscaler count admissions in the map. | [scale-again](bugs/scale-again.md), [autoscale-orders](bugs/autoscale-orders.md) |
| What `remove` must tell the groups directly, they pass on to the map. | [interrupted-remove-never-heals](bugs/interrupted-remove-never-heals.md) |

## Why an interrupted removal is finished, and not undone

The first design had the control group raise the epoch of a group that lacked a voter, once that node was up again, so that the group would take it back.
It was dropped before it was built. After `--accept-data-loss` the node's replica may hold commits that the group has since overwritten, and Raft
has no way to take those back.

The second moved the group off the node, and let the planner grow it again. But one round of planning can both settle that move and start the next, so the
node might never see a map that makes it delete the replica.

Finishing the removal needs neither. The operator gave the word, and a group has acted on it. The map records it without shutting the node out at once, so
groups that still wait for the node get what it saved, and it is then drained. For the same reason `drain --cancel` refuses a node that is being removed.

## Left as it was

- An autoscaler keeps nothing on disk, so one that is restarted forgets its order.
- A machine that replaces a dead one under its old id is no new admission. Its order stands for the whole ten minutes.
- If the control group itself has no survivor, `remove` refuses, and surviving partitions cannot be backed up.
