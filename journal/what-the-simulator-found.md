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

## Passing the seeds that had been fixed for proved little

With those fixes, at 311b447, seeds 1 to 100,000 passed. The next 100,000 had six failures, so the true rate was
about one in 17,000. Since then a range counts only if no fix was made for it.

**A map was reported saved on a full disk.** *Three seeds.* Saving was treated as a cache that a full disk may skip.
One node kept its identity and lost the map that founds the control group; another deleted a replica and came back
with an older map, which the fence against revived groups relies on. There is now one way to save a small file, and
it waits for room.

**An election waited for a learner with no replica.** *Stuck.* The price of asking learners: the control group's log
named one that no saved map did, so it never opened a replica, and only a leader could have told it to. A node with
nothing of the group on its disk now answers "not promoted", unless its map shows a later move. It cannot promise to
remember the term, and need not: both voters have voted, so nobody is left to commit a promotion in the old one.

**`cluster remove` judged once, and by one replica.** *Two seeds, stuck.* In one, the survivors disagreed on whether
there were three voters or four, and the command took the shorter log's word that a sure majority was left. In the
other, one forming group had a voter with no replica yet, so the command refused to tell any group, the control group
included. The simulator had its own copy of the command's logic, with its own mistake: it used a map that only the dead
node had seen.

| option | trouble |
|---|---|
| Mend the two judgements. | Any one look can be overtaken: a group may lose its leader a second later. |
| Tell every replica on every node. | Disabling "every voter" in groups that nobody checked for risk hides a loss. |
| **Tell each leaderless group that counts on the node, by its longest log, and look again until the node has left.** | A group that was only electing is told too, which costs nothing when it has a sure majority. |

The command and the simulator now share `Removal`. Working through the cases showed one more that no seed had reached:
the lost leader's last entry is only on a learner, which a half-promoted voter needs and cannot get. A learner may
now stand once a voter has been declared gone.

**And the chosen option lost data.** *Saved data lost, with no flag asked for.* "Costs nothing when it has a sure
majority" was wrong, and some 300,000 seeds passed before one showed it. A group had just grown from two voters to three.
One survivor lagged, and its log still said two. Told that the other was gone, it was "every voter" by itself, and led
without asking the third, which held the newer entries. The command had judged the risk by the best log, but each
replica elects by its own. The hole was older; telling groups that are only electing made it reachable without a reboot.

Asking learners would mend this seed and not a survivor that is two changes behind. So the removal now carries the end
of the best log, and a replica whose remaining voters are no majority stands only if it holds that. The mark is not
saved: without it the replica does not stand, and the command tells it again. In that case the command also waits for
every node that the map or the log names, since the best log may be on one that is down.

That fix had two stalls of its own, which a reading found and 90,000 seeds had not. A survivor that restarted had no
timer left when it was told again. And the best log could be a newcomer's that did not yet name it, so that nobody could
stand. The simulator never loses two nodes at once, nor one of two, so only scripted tests reach these.

**A node "could not announce itself".** *One seed.* The guess was the new wait for room. It was a slow disk: the
simulator multiplied a stall of a second by 100, and that one sync outlasted the healing. Healing now ends it. But the
story showed three real faults of a hung disk. Its replica held every call to the control group for an election that
could not end, so a healthy newcomer was marked down too. Its leaders went on until their memory filled, and only then
waited 4 s to resign. And its status said nothing. All three are mended.

**The ghost was real.** A drained node's last request to join could arrive after it had left, and the simulated operator
had been taught to clean up after it. A list of removed ids would have changed the stored state and grown for ever.
Instead a request names its sender's map, and a non-member needs one from after the last departure. A second way in
turned up beside it: a node that held nothing could get "draining" and "removed" in one answer, never see the first,
and join again.

## Storms that lean

`--focus members`, `birth` and `disks` draw most faults from one corner, up to five times as thick, under a light load.
The guess was that they would multiply the failures above. After those fixes they found one stall in some
150,000 seeds: a node that had lost its map tried one address every 3 s, five of its seven were gone, and a minute was not
enough. It now asks eight at once. Two other
seeds in 30,000 drained both nodes that a newcomer had been told to join before it reached either, which is the operator's
mistake, and the simulated operator now gives it other addresses.

Letting some removed nodes come back, which the manual forbids, broke no promise. Two seeds in some 80,000 stalled: one
survivor had been told and ignored the node, another had lost the word in a crash and needed its vote. At first the command
told the operator to stop the node and run it again. But a machine that was given up can boot by itself, so a survivor without a
leader now takes the node back, if its message shows that the group has overwritten nothing that the node holds. The other
option, making every survivor ignore it, would throw away the best log just when it had turned up. The simulated operator no
longer stops such a node.

One plain seed reported a timer as enabled at the finish. A handover had set the partition's clock back during the
checker's wait, as the manual says it may. The checker now repeats a wait in which a leader changed.

## The loop thread read the disk in four places

A review found two: free space, and jars. Making the simulator fail any read on a serving node's loop found two more
within 200 seeds. A replica that opened late read its members from the log. And carrying a quiet group's entries forward
read them all back first, up to half the log's budget, which is 256 MB.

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

The same three runs on 39402e0, with the faults above mended, also held: 120, 120 and 119 faults, and 3,000 answers with
none wrong. Meridian kept up 4,225 updates a second, and its worst freshness was 19 s at a load average of about 100. Seeds 1
to 100,000 passed on that commit at the first try.

## Why a restart of every node was slow

The guess was elections, or the services' retries. Both take a fraction of a second. With a short log, Meridian was fresh
3.6 to 4.6 s after the kill, of which 1.6 s was the JVM and reading the log. The rest is replay, and it grew with the time
since the last checkpoint, for two reasons.

- **Replay kept every version that it passed.** A closed version is kept for 1.5 s of the node's time, and replay closes
  thousands in that time. The heap reached 1.6 GB for 100 MB of tuples, and young collections took up to 880 ms. A replica
  that is far behind now drops them as it goes, and the same replay stayed near 200 MB.
- **An entry's size says little of its cost.** A patch of a few bytes copies its whole row, and the hub's rows are large:
  a log of 237 MB allocated about 8 GB. A checkpoint was due only after 65,536 entries or 512 MB of log. One is now due
  after 16,384 if the state is small. Patching in place would be better, but rows are shared between versions and
  have no owner.

## A copy that was cut short

One seed in 100,000 (86573, on 104f1d7) stopped a node with "position was trimmed". Trimming asks each group whether it needs
anything in the oldest segment, and the group looked only at its first needed entry, since positions rise with the index. A quiet
group's entries are copied forward in one turn for just that reason, and a comment said so. But one turn is not one write: a
power cut kept the copies of the first entries and lost the rest. After the restart the first entry lay in a new segment, the
others in an old one, and that was deleted. The replica had lost synced entries. Its peers would have repaired it after the
crash, but a cluster of one node has none.

The fault was in 0.1.0 as well, and two earlier campaigns of that size and the storage fuzzer had missed it. The index now
remembers from where its positions rise, and looks at every entry before that (7bf6e6c). `StorageTest` writes such a half copy by hand.
The lesson is that an invariant kept "in one turn" must also hold for every prefix of that turn's frames.

## Twenty minutes of chaos, before 0.3.0

These ran side by side for 20 minutes, with a fault every 10 s, on three nodes each.

| Run | Faults | Every node killed | Result |
|---|--:|--:|---|
| `chaos --workload relay,flood --every 10 --seconds 1200` | 118 | 17 | All five promises held, in 46 rounds. |
| The same with `--workload bank` | 118 | 17 | All five held, in 69 rounds. |
| `scripts/main-job-chaos.sh`: 1 million edges, 5,000 updates a second offered at the hub | 110 | 18 | 3,000 answers checked against Dijkstra, none wrong. |

All three shared eight cores with other heavy work, and Meridian fell behind: it took 3,511 updates a second, its worst freshness
was 45 s, and 0.3% of updates and 16% of lookups failed. In two minutes of the same faults on eight cores of its own, no request
failed and the worst freshness was 12 s.

## A campaign with every feature in use

Seeds 20,001 to 26,000 all passed at commit 8f62191, in 165 s on 4 threads of a loaded machine.
[Another entry](where-features-meet.md) lists what the same checkers find in 0.2.0.

| In those seeds | Times |
|---|--:|
| An unsynced write was torn | 487,267 |
| A leader was deposed with work uncommitted | 3,262 |
| A follower was overtaken by an image | 3,191 |
| A write ended as unknown | 12,521 |
| A mirror's view was checked | 75,015 |
| A program was rolled back | 976 |
| A backup under load was restored and compared | 1,186 |
| A node came back after it had left the map | 403 |

## A restarted replica showed a new program's work as the last run

*Four in the 100,000 seeds from 1,000,000, at 57e51c89, after well over 10,000 had passed. A wrong answer.* A replica that starts from a state between two runs
served it as the run before, since nothing was thought to change tuples between runs. A deploy does: the new program parks what it cannot read, and regroups a bag that gains or loses
a merge. So the restarted replica had more parked tuples in that run than its peers.

The first guess was a lease, which would only have spoiled a hint. Printing each replica's phase showed a later revision in all four.

| Option | Verdict |
|---|---|
| Never serve a run from a restored state | No. After every restart of an idle space, nobody could show its last run. |
| Put off parking and regrouping until a run is admitted | No. The engine would have to hold tuples that its program cannot read. |
| Notice the change, serve nothing, and let the leader ask for a run | Chosen. The count of parked tasks at the end of a run was stored already; regrouping notes its version. |

At 4e6057bb the same 100,000 seeds all passed. The four showed only the parking; the regrouping was found by reading, and has a unit test alone.

## A trace's time fell behind as a space gained tiers

*One of the 100,100 seeds from 3,000,000, at 3e9621ef. The tuples were right, and the trace's order was not.* Without tiers the high bits of a trace's
time count revisions, and with them turns. A space that gained tiers in its ninth revision and third run had fewer turns than revisions, so its time stopped jumping at
each run, and a task of run 4 sorted before one of run 2. The 4,000 seeds that had been aimed at gains had missed it. Turns now count from above any revision, and
from the space's first version, since a successor's versions would have overflowed them.

The other failure of that campaign was the simulator's. A removed machine joined anew on an empty disk and was then given its old disk back, so it rightly left, and
the simulated operator did nothing about its new self. It now removes that, as it does any lost machine.

At 2918e114 the same 100,100 seeds all passed.

## It missed a task that slept, and raised two false alarms

An outside test found [an enabled task that never fired](bugs/sleeping-trigger.md) in a quarter of its programs. The simulator could hardly reach it.
It takes two indexed inputs at one key with waiters on both, and the random programs' guards are hashes, which are never indexed. And
the replay looked for enabled tasks only at the finish, by when a later change or a failover had woken them.

The market workload has six such rules, and checks after every write that nothing is enabled. On the code of 0.3.0 it is drawn by 15 of the first
400 seeds and fails in 2, and `MarketTest` fails in 3 of its 24.

A campaign of 100,000 on 0.3.0 failed twice, and both times the simulator was wrong. With these two changes alone, both seeds pass on that code:

| Seed | It said | The true reason | Now |
|---|---|---|---|
| 71092296 | A younger trigger overtook an older. | The older waited on an `all` input at another partition, and the news of its change was on its way. The manual allows that; the checker knew it of tables only. | An `all` key counts like a table's: only if the younger does not name it, the rule tests its inputs, and it has changed since the older was sent. |
| 71053427 | No progress. | A lost node left and another joined under its id within a second. The operator looked only at the id, and went on removing a healthy member. | It stops once the id's admission has changed. |

The second had led the cluster into the state that an interrupted `cluster remove` leaves, which was a fault of the product in its own right.
