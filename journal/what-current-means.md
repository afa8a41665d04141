# What "current" means

0.3.0 had three meanings, and none was bounded in time. Status asked for a lag of at most 64 entries, moves asked whether entries were being sent, and
`/ready` asked whether the node had ever caught up. A follower with a hung disk under a light load passed all three for as long as one liked.

Now `raft/Leader` has the one definition: sure, answering, and synced up to what was committed two seconds ago. It holds for the leader too.
Promotions, removals and handovers ask for that, and as before for a follower that is at most a window behind.

- **No clock is read.** While commits are being made, a timer notes the commit index each second, and the note before last is the mark. So a replica that is
  under one second behind is always current, and one that is over two never. A group at rest has no timer.
- **The leader's tick would not do.** It runs only while a reachable follower owes an answer, so the mark would be stale just when a paused node returns.
- **An idle group shows no lag.** So a node also says whether its disk is full or has sat on a write for two seconds, and `Health` then counts it in no group.
  A disk that hangs while its node writes nothing at all is noticed only at the next write.
- **Cost,** not measured: one timer a second in each busy group. Each `/ready` asks the node's leaders for their status, where only the first did.
  A node that falls over two seconds behind leaves a load balancer's pool until it has caught up.

Bugs: [can-stop-hung-disk](bugs/can-stop-hung-disk.md), [ready-behind](bugs/ready-behind.md).
