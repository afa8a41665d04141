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

## Details that matter

- The wait is counted in ticks, so a paused process does not blame its disk. It ends with each sync, so a long backlog is no hang.
- An idle node syncs the file `synced` every 5 s. It also does so as soon as a partner tells of a wait of 250 ms. Otherwise the idle partners of a node on
  stalled shared storage would all seem well.
- The first return is immediate, since an absent replica costs safety, and [limping](a-node-that-limps.md) already keeps the leads away. Relapses wait 2.5 s, doubling to
  40 s. The longer waits of a limp would gain nothing, because the replicas are rebuilt elsewhere after 35 s.

## A wrong guess

We thought that a node with a hung disk could do nothing for anyone. An older test showed one thing: two unsure voters need their learner's word that it has no
replica, and that needs no disk. A hung node returns for 2 s to give it.
