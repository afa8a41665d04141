# Moving a served space to tiers

## The problem

A space's tiers were fixed at its creation, because they decide where each key lies: a hashed key is spread over one tier's partitions,
and a range is cut by the shares. So a Meridian space that 0.2.0 had loaded could get tiers only by a new load from its file, without its traffic.

## Options

Only the last was built; the others were rejected on paper.

| Option | Trouble |
|---|---|
| Back up, and restore under the tiered layout | Writes must stop for the whole copy. |
| Release into a second space | No rule can forward traffic between spaces, and [the switch](releasing-a-map.md) would need a pause. |
| A revision that moves tuples to their new partitions | Mirrors, snapshots, watches, cursors and stored replies all rest on a key's partition never changing. |
| Keep the old partitions as tier 0, and add new ones for the others | The same, for the count of partitions. |
| Deliver a backward tuple in a later run | An origin's row would be seen runs before its edges. |
| **Tiers in place:** every key stays, and only the partitions' grouping changes | The program must put its work in the right tiers by its choice of keys. A release chooses new cells anyway. |

## How the runtime switches

The deploy holds the space. Each partition takes up the tiers in the entry by which it leaves that hold, and stores them (`Tiering`).

- **Why a hold.** A new engine tells its old partners to forget its rounds. Those letters would cross tiers outside any run. In the hold
  they have been sent and accepted, and the coordinator leaves it only once all is settled.
- **A node that has not loaded the revision** cannot know whether it brings tiers, so its held partitions treat such mail as lost. Otherwise
  one of a later tier would take tier 0's phase for its own.
- **Old chunks** cancel only over the whole space. Each partition counts its whole balance as having crossed tiers.
- **The run that is under way** goes on as a joint one, and so does the next, which may hold leases' outputs for any tier.

A first design switched when a node saw the new revision. It needed a second revision to drain, and a tier count on every mail.

`GainedTiersTest` begins the deploy at 24 points of a run, with a leader killed or cut off and a node slow to load. Without the rule
for old chunks all 24 cases fail, without the joint run 9, and without the dropped mail 7. That last rule was untested until the slow node was added.

## In random storms

Three in five of the random programs that work in runs, have no tiers and are upgraded gain 2 to 4 tiers on the way; `sim/run --focus tiers` draws only those.
Some keep the row that joins runs. In the others clients write and remove it all the time, and a task emits backwards only if `out.joint()`.
The serial replay excuses any parked task, so the workload also fails a seed in which one is parked because its run was not joint.

That check failed 3 of the first 150 seeds. **A rollback takes effect in mid-run**, so a program without tiers can meet runs that are already apart,
though the manual promised it joint ones. Its backward tasks are parked, and a retry finishes them. Such a run cannot be joined, since earlier tiers have ended it.
Refusing the rollback, or waiting for the run, would take away the way out of a run that a faulty program never ends. So at first the manual
described it, and the check excused that one case. Now [a rollback waits for a bounded time](bugs/rollback-from-tiers.md), and the excuse is gone.

## What Meridian had to change

Its small tables are hashed over all partitions, and so over all tiers. Four flows would have run backwards.

| Flow | Now |
|---|---|
| A cell counts an added edge | The count has the last key of a range. |
| A roster sweeps a map's cells | Rosters have the first keys of a range. |
| The switch read the next catalog at another key | The order carries it. |
| An origin's definition changes its members' cells | A released map's origins take the first hash that lies in the first eighth of the partitions. A late definition for the first map is dropped once runs overlap; that map is retired by then. |

A row keeps runs joint from before the deploy until a map that was dealt to the tiers is served. So a release that dies leaves the old
map right. Its joint runs then open stages in the tiers' order, which repeats some repairs until the next release; that cost was not measured.

The graph is read back from the cells. An edge that traffic added becomes a loaded one, since a release would otherwise drop it. So `reset` no longer removes it.

Tiers in place hold other keys on another count of partitions, so such a restore leaves them out, and the next `--tiers` brings them back.

## On real processes

Release 0.2.0 loaded a million edges on four nodes and 16 partitions, and this build then opened those folders. `meridian bench --rate 1000` ran with its
lookups, and meanwhile `meridian load --replace --tiers`. The machine was busy with other work, so the times are not figures.

| A node got `kill -9` | The move took | Failed | Checked against Dijkstra |
|---|--:|---|---|
| as the deploy ended, and came back after 20 s | 23 s | none of 100,000 rows or 125,332 lookups | 2,450, none wrong |
| 0.7 s after the loader began to add tiers, and stayed down | 42 s | none of 60,000 rows or 75,686 lookups | 2,185, none wrong |

No task was parked. Neither run met the main job's limit on acknowledgements, and the worst freshness was 1.4 and 1.9 s. `ReleasedSpaceTest` moves the stored
space of 0.1.0 in the same way. A larger graph was not tried.

No gain in freshness is claimed: four nodes are too few for [tiers to pay](runs-in-tiers.md).
