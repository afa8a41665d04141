# An unfit node is a dead node

## The problem

A dead node cost the main job half a second. A node with a bad disk could stop it for as long as the fault lasted. That disk was reported in six
ways, of which consensus, the planner and admission each heeded a different few, and all of them counted the node as up. Each fix had taught one
reader one more report, and three of those fixes had brought the next bug. A hung node's replicas were never rebuilt.

## The design

One class, `Withdrawal`, decides that the node is unfit. The node then hangs up on its peers, refuses their hellos, and gives no sign of life. Nothing else
has a case for it. That needs no new message, so it works beside 0.4.0, which even logs the reason from the refusal.

It replaced the leader's own watch on its disk, the `stuck` flag of load reports with its five cases in the planner, the timer on saving the map,
and the handing over of leads that went with it.

| Option | Why not |
|---|---|
| Teach the planner and the leader the missing cases | That was the earlier way. |
| Exit | A process in a hung system call may not die, cannot say what is wrong, and needs someone to start it again. |
| Stop beating, but keep the connections | Peers would wait up to 4 s for the beats, where a closed connection tells them at once. |
| Judge by the wait alone | Shared storage, or a load on one disk, would take every node out at once, and reads would stop too. So a node compares itself with its partners. |
| Withdraw only while every group has a majority without it | That keeps a hung node up beside a dead one, which is the very case that stopped repairs. |

## Measured

Six nodes of 512 MB in three zones ran Meridian on a million edges, at 1,500 updates a second. Their disks were in memory, and they shared seven cores with builds and
simulations. Each fault ran once, so trust seconds and not tenths. The figures are the longest stall of freshness in seconds, and the rows that failed. No checked answer was wrong.

| Fault | 0.4.0 | Now |
|---|--:|--:|
| A leader's syncs hang | 0.3, 0 | 0.4, 0 |
| A follower's disk hangs | 0.2, 0 | 0.2, 0 |
| A leader's syncs hang beside a cut link | 16.4, 0 | 2.2, 0 |
| Syncs hang, and a partner dies 50 s later | 21.2, 1,050 | 1.0, 0 |
| A leader's disk is full | 2.0, 2,340 | 0.4, 0 |
| A follower's disk is full | 10.6, 9,000 | 0.7, 0 |
| A leader's or a follower's disk has 20 MB free | not repeated; an earlier run had 2.7, 2,580 | 0.6, 0 |

No node withdrew under 30 times the load.

## Details that matter

- The wait is counted in ticks, so a paused process does not blame its disk. It ends with each sync, so a long backlog is no hang.
- An idle node syncs the file `synced` every 5 s. It also does so as soon as a partner tells of a wait of 250 ms. Otherwise the idle partners of a node on
  stalled shared storage would all seem well.
- The first return is immediate, since an absent replica costs safety, and [limping](a-node-that-limps.md) already keeps the leads away. Relapses wait 2.5 s, doubling to
  40 s. The longer waits of a limp would gain nothing, because the replicas are rebuilt elsewhere after 35 s.

## Nodes without room

A full node still counts towards majorities, and equal nodes fill together. If each withdrew, takes would stop too, and nobody could free any room. So a full node needs permission.

| Who gives it | |
|---|---|
| The control group, in the map | It needs a new edit, and so would not work beside 0.4.0 or while the control group is down. |
| Nobody: go by the `full` flag in beats | That says nothing of how much room the partners have, nor whether they have caught up. |
| **The partners' status, read as `can-stop` reads it** | Chosen. A node asks only once it is full, and counts no partner that is. So of two that fill together, at least one sees the other. |

Partners must also have a quarter more capacity. That rules out a false verdict from overload among equal heaps by construction, whatever the timing.

Three things did not work at first.

- **A node that is refused writes need not be full.** Its leader refuses a write that would pass the quota, so the node stayed just under it for ever. It now asks from 90%.
- **Writes were refused while the node asked.** A leader now answers `BUSY`, which clients retry, for the first 3 s of a shortage that only a minority has.
- **A leader of 0.4.0 heeds a dead follower's room for 30 s.** So a node takes back its allowances 50 ms before it hangs up.

A node that returns to groups which had outgrown it asks for images, since the log would lead it through the states that did not fit.

## What lasting faults found

`Endurance` leaves two faults in place and demands a run within 5 s. In its first few thousand seeds it found these.

| Beside | What went wrong | Now |
|---|---|---|
| A cut, a full disk | The full node could not ask the partner behind the cut, and did not find it current. | It asks by a detour, and counts a partner that only it cannot reach. |
| A cut, a slow disk | With one partner left, the node was not judged. Its handover then waited for its own disk. | One partner is enough to judge a disk, and a successor with the whole log waits only 0.4 s for the commit. |
| A hung disk, among many small nodes | We had given those 10 s, and had deleted the leader's own watch. | They get 3 s. |
| A cut, a full leader | The leader counted the follower behind the cut as one without room, and refused at once. | It counts any that the map has as up. |
| A full disk, while its replicas were rebuilt elsewhere | The node took replicas that had moved away for groups that had shrunk, returned to catch up, and had a write refused. | It compares only the replicas that stay. |
| A long absence, after an accepted loss | The forgotten node judged itself by the map of its start, and never joined anew. That bug is older. | It goes by the last map in which it was a member. |

The rule leaves out slow disks and bad links in clusters that count as large. It fails there, as the manual says it may: small nodes are not judged slow, and a detour can take 20 s to find.

## A wrong guess

We thought that a node with a hung disk could do nothing for anyone. An older test showed one thing: two unsure voters need their learner's word that it has no
replica, and that needs no disk. A hung node returns for 2 s to give it.
