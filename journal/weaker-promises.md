# Promises that were weakened

By 0.5.0, ten promises were weaker than in 0.3.0, and twelve limits had been added after a failing run. A model that had written none of them judged each by the code and the journal. It ran nothing.

- **Restored:** the fault behind the limit is mended.
- **Must hold:** an argument shows that a stronger promise would break another.
- **Neither:** it is an open bug. The ways out that are named have not been tried.

Where a row has several parts, its verdict is that of the worst. Of the 22, three are restored, three must hold, and sixteen are neither.

## Weaker than in 0.3.0

| The limit | Verdict | Why |
|---|---|---|
| A trigger that waits for several keys may be passed, on a node without room to index them. | Neither | In `UnindexedWaiters` a younger task yields only once, since [changes at other keys would starve it](bugs/overflow-locks-out-inputs.md). That rules out one design. Deciding both tasks in one round might keep the order. |
| A deploy is refused if a new rule's tasks would not fit, even if they would consume the tuples. | Neither | `ProgramRoom` charges a task for every tuple, because [a leader makes them all at once](bugs/new-rule-kills-nodes.md). It could make them in pages. |
| An added timer may be late by a fiftieth of the tuple's age, which a restore resets. | Neither | `Ages` [thins its marks](bugs/new-timer-counts-from-deploy.md) to save memory. Exact dates would cost some bytes for each tuple, and a backup could carry the marks. |
| A rollback from tiers parks backward tasks of a run that has not ended after 30 s. | Neither | Such a task [has no serial place](bugs/rollback-from-tiers.md), and nobody can tell an endless run from a long one, so there must be some way to park it. But `JointRuns` decides that by a fixed time, also for a sound run. The operator could decide. |
| A slow HTTP take without an idempotency key is broken off if its tuple changes. | Neither | If a task has used the tuple, the reply must break: otherwise the tuple is consumed twice, or [one slow reader holds up the space](bugs/slow-reader-holds-snapshots.md). That does not cover a single row that a client has merely overwritten, whose take could count as just before the write. |
| A deploy that moves a table's keys is refused for an hour after a taker died in mid-take. | Neither | The row may come back, and [could undo a removal at its new key](bugs/late-row-stranded-by-key-change.md). Nothing shows that the deploy could not move the note which prevents that. |
| A full node may drop the last version during a run, and a mirror's misses then expire. | Must hold, while tuples live in memory | A space may fill over half of a heap, and a run may replace every row. Both states then do not fit. A run that waited would [wait for good](bugs/rewriting-run-ends-nodes.md), and a halved quota would refuse data that earlier releases hold. Before this limit, the nodes ran out of memory. |
| In runs, a call with an idempotency key waits for the key's home. | Neither | It [saves the main job a commit](a-key-without-its-home.md#rejected). Free-running spaces show that a call can do without. |
| Above 80 nodes, a detour takes up to 20 s. | Neither | `Detours` waits 18 s, so that [not every node dials a dead one](round-a-cut-link.md#large-clusters). A few could dial at once. |
| Meridian refuses origins and added edges by an estimate of up to five times their size. | Neither | It must [judge before it acknowledges](pricing-in-bytes.md), or a run stops. Nothing shows that it must err by so much, and where cells open it errs by far more. |

In runs, [a tier takes no writes while a run cannot begin](bugs/task-misses-earlier-write.md). That is weaker too, but the order of writes demands it.

## Limits that followed a failing run

| The limit | Verdict | Why |
|---|---|---|
| A late return counts as a final take and a new write, so reads can miss its tuple. | Must hold | The cluster [cannot tell a taker that has its tuple from one that has not](bugs/late-return-undoes-removal.md#why-a-read-may-still-miss-the-tuple). [Watches](bugs/watch-misses-late-return.md) and [backups](bugs/backup-revives-void-return.md) now treat the return as a write too. |
| Only the loader kept a `write` token from replacing the map. | Restored, once finalized | [Leaders refuse it](bugs/write-token-alters-map.md). A handmade row that [names an absent vertex](bugs/write-token-names-absent-vertex.md) is another bug, and open. |
| Emptied disks on a majority went unnoticed in three cases, and so did old copies. | Must hold, for old copies | The three are mended: [a new partition](bugs/new-partition-without-control.md), [an early restart](a-verdict-that-lasts.md), and [nodes of 0.4.0](opening-level-6.md). Old copies on rebooted machines can [equal what a power cut leaves](telling-an-old-copy.md#what-cannot-be-told). |
| The simulator's rule of 5 s leaves out slow disks and bad links in large clusters. | Neither | `Endurance.isPromised` still does. It follows from the detour above, and from never judging small nodes to be slow. |
| The half second in which an abandoned call can apply grows with waits and bytes. | Neither | [It cannot be zero](calls-that-arrive-late.md#callers-that-do-not-wait), since a copy may leave just before its caller does. But it need not grow: a leader could ask whether a large or delayed call is still wanted. |
| One Kafka group serves one cluster. Readers stop after a remade topic, a restore or a loss, and need a new group. | Neither | Kafka gives each partition to one member of a group, so the first must hold. So must a stop where [unread records may be gone](the-same-log.md). [A restore](bugs/repeat-after-restore.md) no longer needs a new group. An accepted loss still does for Meridian's reader, and nothing shows that it must. |
| No record may grow inside a table's row in runs. Copies got defaults, and queries refused other revisions' records. | Neither | [Copies are parked](bugs/rollback-copy-loses-field.md), and [queries convert](bugs/query-refuses-other-revisions-records.md). `Layout` still refuses the growth. [Three other designs](nested-records-grow.md#whose-tip-is-it) were weighed, which is no proof. |
| The user had to set `dataVersion`, or a rollback hid a converted table. | Restored | [The rollback is refused](bugs/rollback-hides-converted-table.md) until the operator insists. The command of 0.5.0 does not check. |
| A restore into level 4, some trips on a map of 0.4.0, and a rollback to its rules are refused. | Neither | The [first](bugs/backup-leaves-its-level.md) and the [last](bugs/rollback-reopens-closed-roads.md) must hold, since released code would misread the rows. The trips [could be answered by a plain search](bugs/old-map-opens-zone.md), slowly. |
| The audit's `few-tasks` allows an update one more task, at its door. | Neither | [Doors](doors.md) were chosen for speed, and the design without them works. The bound of one task for each level of cells stays. |
| The limits on delay are missed on a starved host and in a cold cluster, and were not shown for a map release. | Neither | No program keeps a deadline without a processor. Nothing shows that a cold cluster or a release must miss them. |
| Two of 50,000 seeds failed, and were only listed. | Restored | [Both are traced and mended](six-failed-seeds.md). |
