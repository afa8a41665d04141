# One seat, many folders

## The problem

[The restart rule](the-restart-rule.md) asks whether a disk has forgotten something. It never asked whether the node has
had *another* disk. Each folder judged itself by its own witness, and every other replica took its word. So two folders could both be sure of one
seat: [in turn](bugs/old-folder-trusted.md), or [at once](bugs/clone-two-leaders.md).

## The design

The log already names the boot id that it makes sure. Now that name also excludes every other.

- Whoever counts votes, copies or confirmations takes a seat for sure only under the id in its own newest entry of members.
- A sure replica that finds another id named for it takes a new one, and is unsure. It finds out from its own log, or from a candidate
  whose log is no older: a request for a vote carries the name.
- A promotion names the learner's id, since a learner can be sure from an earlier stay in the group.

Why this is safe: a new folder becomes sure only by an entry that committed without relying on it. Every majority with the old folder therefore has
a voter that holds the entry. That voter refuses a candidate that lacks it, and a candidate that has it does not count the old folder.

A group's only voter has nobody to tell it. So a node that starts as one also voids the witness of its other folders on that machine.

## What was considered

| Option | Verdict |
|---|---|
| Only a witness for each node | Misses a second machine. Kept for lone voters, beside the rule. |
| Refuse a folder whose boot id the map lacks | The map cannot change without a majority, and an emptied disk looks the same. |
| Let the leader name the old id again | The old folder would count towards its own naming. |
| Count by the name, and never tell the folder | Safe for elections. But the folder would go on saying that it is sure, and `cluster remove` would see no risk in giving up the one node with the data. |
| A new message that says "you are supplanted" | A candidate that is behind would demote a good voter. With the name in the request, the voter compares the logs itself. |
| Make a sure lone voter wait for its `--join` addresses too | After a drain to one node, a plain restart would wait for machines that are gone. |

## Copies of the once-lone node

Such a copy says that it is every group's only voter, so no count can stop it. Three holes were closed.

1. It waited for its peers' answers, but then [exempted the control group](bugs/lone-copy-leads-control-group.md) from what they had said.
2. It judged by the newest map and [was fenced by the saved one](bugs/lone-copy-leads-moved-partition.md).
3. Out of reach and without `--join` it must serve, as [no node can know](who-is-a-member.md#what-no-node-can-know). But when it met the cluster
   again, [the higher version won](bugs/lone-copy-overwrites-map.md).

For the third, versions say nothing, so the nodes look for facts that one history cannot have.

| Fact | Then |
|---|---|
| A map is past the version that admitted a peer, and has never had so high an id. | The peer is a *stranger*. It is refused, and pays no heed to that. |
| A node whose map has only itself is dialled by a stranger; or a node that its map lacks acts as a voter where it is sure that it votes alone. | It stops, and marks its folder so that it never serves again. |
| A judge calls a node departed by a later version of an earlier control group. | The node pays no heed, where it used to delete its replicas. |
| A map from an address, rather than from a peer that has said hello, has gone back: it has an earlier control group, fewer spaces ever, or a member that has left. | It is ignored. Changes from such a source are not applied; its whole map is fetched and judged. |

The last also keeps [a removed majority's maps](bugs/removed-majority-returns.md) from a survivor whose `--join` still names them.
The second at first also stopped the one survivor of a forced removal, if it met a node whose admission had been lost. A map with such a removal no longer yields.

## Cost

- An earlier folder now costs what a restore does: until it has caught up, the group needs its other voters.
- A request for a vote and a verdict each have one more number. Two marker files are new, `blob-lone` and `blob-forked`. No stored record changed.
- A node syncs twice for each write for as long as it is any group's only voter, where it used to stop when a second node joined.
- Time was not measured. Counting a quorum has one more comparison for each seat.

## The simulator

It put back old copies, but always as a restore: the witness gave them away. The fault `OTHER_FOLDER` gives a node a second folder and
swaps the two, each with its own witness. On the old code its themed storm failed with "a leader contradicts committed entry".
`RestartRuleTest` had used a late acknowledgement to commit an entry after the leader had named a new id. That no longer commits, so the test now has both orders.
The scripted test of moves began one only if the cluster was at rest at the instant of a reply. In the new history that never happened, so it caused no fault
and failed its own count of kills. It now looks 100 ms later.

## What remains

- A lone node that has moved to another machine and grown there, while its first machine has not rebooted and is started again: that folder
  is sure, and serves until a member dials it.
- A copy that has gone on alone and is rebooted before it meets anyone is again an unsure copy. If its map is still behind the cluster's admissions, nothing shows that it has forked.
- A copy of a node that was drained back to one, from a cluster that then grew under the same ids, takes the members for departed ones. They ignore that, but
  it goes on serving its own history.
- A copy that has itself been grown into a cluster can catch up on every one of these facts.
- A clone of a machine's memory has the same boot ids as its original.
