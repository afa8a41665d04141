# What the simulator and the chaos runs found

Seeds replay only on the commit where they failed, so each fault is described by its steps. Rates are for
the campaign in which it first showed.

## An old disk of a one-node cluster started a second history

*One seed in 2,000. Saved data lost.* Every cluster is born with one voter. Copy that node's disk, let the
cluster grow, and restore the copy. The replica is rightly unsure, and an unsure replica may lead with every
voter's consent. Its log lists one voter, itself. So it led term 1 again and became sure.

The design's models had assumed at least three voters throughout.

| option | trouble |
|---|---|
| A sole unsure voter never leads. | A one-node cluster would not survive a reboot. |
| It waits a few seconds for a peer to call. | A cut of that length defeats it. |
| It asks the members in its map. | The old map has none. |
| **It asks every `--join` address.** | It needs the operator to give them. `cluster up` does. |

The command line is the only thing that a restore leaves alone. A node that is still waiting to join now
answers a request for its status, or the two would wait for each other. The remaining case is stated in the
guarantees.

## A write slipped past a reservation during an upgrade

*Two seeds in 16,000. No serial order.* A task holds a remote key of a bag that it reads with `all`, so
clients' writes to that key must queue. The owner's leader restarts after an upgrade has been announced, and
can load only the newer program, in which no rule reads that bag whole. It let three writes in. The task,
still under the old program, then committed on a view without them.

A leader that is ahead of its space now queues every write to a reserved key, and puts off completing
leases. No workload written by hand had two programs that differ in this way.

## A follower followed a dead leader for ever

*One in 16,000. A partition stuck.* Groups at rest have no election timer; the link says when a node is lost,
once. A leader was destroyed, the link said so, and then its last frame arrived, late. The follower took it
for the leader again and refused every trial vote. With a dead voter, the other follower needed that vote.

A follower now drops a leader whose link is down: half a second after such a frame, whenever another replica
doubts the leader, and at each periodic audit.

## A node never loaded the new program

*One seed in a campaign of tens of thousands. A whole space stuck.* A node restarts on a saved map and starts to fetch that map's
jar. The newer map arrives, and its request is ignored because a load is under way. The fetch is then
cancelled, since no space uses that jar, and nothing asked again. The cancellation now starts the next load.

## Four more, in the first campaign of 100,000

Each showed in one seed, after 48,000 in a row had passed.

**Two voters elected on a forgotten promotion.** *Saved data lost.* A group grows from voters A and B to three.
B and the newcomer C commit the promotion, and more, while A is down. B is restored from an old copy. A still
believes in two voters, and has the consent of both. "Every voter" is safe only if any quorum of the next
configuration includes a voter with a good disk, and here the two share only B. From three voters upward they
share at least two. One fix was to commit such a promotion only once both old voters hold it, but a new leader
cannot tell that this has happened, and would wait for a dead node. Instead, an election that counts an unsure
one of one or two voters needs the learners too. A knows of C, since both voters committed that entry.

**A key was lent without its newest tuples.** *No serial order.* The same leader as above, holding only a newer
program. In that program a bag had one rule and no other reader, so its arrivals were kept out of the store
until the batch ended. An older task's release added two, and the next reservation was granted without them.
Now everything is stored at once while a partition may start no tasks.

**A follower ignored "I do not lead".** *Stuck.* Its leader had been moved out of the group and back in, empty,
so it answered from term 0, and was taken for stale. The term no longer matters; a wrong guess costs a trial
vote.

**The first fix on this page deadlocked.** *Stuck.* A lone voter lost its own unsynced promotion of a learner,
and led on. After a second power cut it heard of "other voters" from that learner and held back for good, while
the learner's log was too old to win. A learner that it knows of is now simply asked in its election.

**The fix for the two voters was wrong at first.** The same 100,000 seeds then had 21 stuck groups. A learner's
log can be ahead of both voters', and it refused them for ever; or it was dead, and nothing told the operator. A
learner is now asked only whether its own log makes it a voter, and `cluster remove` counts one that an election
waits for. One of the 21 needed the simulated operator to do more: a drained node's last request to join arrived
after its drain and left a member with no process, which must be removed like any lost node.

## What is still open

With those fixes, at 311b447, seeds 1 to 100,000 passed. But they were the seeds that the fixes had been made
for. The next 100,000, from 1,000,001, had six failures, so the true rate is about one in 17,000.

| seed | what is known |
|---|---|
| 1045722, 1055118 | The disk was full at the first start. The saved map is a cache that a full disk may skip, so probably the node kept its identity and lost the map that founds the control group. |
| 1035937 | A node deleted a replica, and came back with map 17 after holding map 20. So the map had not been saved before the delete, which the fence against revived groups relies on. Here the space had been dropped; the same steps during a move were not seen, and are not ruled out. |
| 1001050 | The price of asking learners. The control group's log named a learner that no node's saved map did yet. The learner should answer "not promoted" without a replica. |
| 1040668 | The survivors disagreed on whether there were three voters or four, and `cluster remove` judged by the wrong one. |
| 1069138 | The removal was never sent, probably because a group that was still forming had a voter with no replica, which the command refuses. |

The first three seeds had one cause: on a full disk, saving the map was reported done without being written. It now waits
for room (5dd82d3), and they pass on 311b447 with that change alone. The other three are not fixed. At 5dd82d3 those seeds
do other things: the 100,000 from 1,000,001 all pass, and of the first 100,000, seed 84924 stalls with a node that stays
marked as down. It has not been diagnosed.

## A trace was out of order across an upgrade

*One in 1,000. A false alarm.* One revision tests for absence, and the next emits into that bag freely. The
drain between them orders their tasks, but no chunk does, so logical clocks did not. The revision is now the
high bits of the clock.

## The JVM turned a live object into null

*Real processes, 20 s into the first run. A leader crashed.* The store's diff threw a
`NullPointerException` on a parameter that is always a new object. The line before was
`(a.height >= b.height ? older : newer).open()`, with both objects allocated by the caller and never escaping.

A loop of puts and diffs over trees of changing height, on Temurin 25.0.3:

| flags | runs that crashed |
|---|---|
| None | 7 of 24 |
| ZGC and compact headers | 6 of 24 |
| The same, and `-XX:-ReduceAllocationMerges` | 0 of 24 |

The line is now an `if`. The flag is set as well, for nodes and both launchers, because a user's rule can
have the same shape, and there the result would be a task parked for no reason. Its cost was not measured.

## What was hidden by an easy explanation

The first campaign showed wrong totals in `tally`. They were put down to the simulator's pausing of rules,
since runs went on ending without the paused rule's tasks, and pausing was then kept to random programs. But
that is a breach of promise 4, and the outside check later met it as inexact routes. A paused rule now holds
up the end, and the simulator pauses rules in every workload again.

## The long runs on real processes

Three nodes each, all three runs at once, on a machine whose load average ranged from 50 to 800. A fault
came every 10 s, and a sixth or seventh of them killed every node.

| run, 20 minutes each | faults | result |
|---|---|---|
| `chaos --workload relay,flood` | 121 | 65 rounds; all five promises held |
| `chaos --workload bank,jobs,tally` | 120 | 71 rounds; all five promises held |
| `chaos --cluster` beside `meridian bench`: 1 million edges, 5,000 updates a second offered, all at the hub | 117 | 5,489 answers checked against Dijkstra, none wrong |

Meridian kept up 3,633 updates a second through this. Its worst freshness was 49 s, across two kills of
every node 20 s apart. After one such kill it often needed 10 to 15 s; the cause was not looked into.
