# Open bugs and untried leads

The [known issues](../docs/known-issues.md) say what a user sees. This has what it takes to mend some of them; many others have a file in [bugs](bugs). All were found by models that had not
written the code, or by a fix's author in what it left. [The caveats](caveats.md) and [the stalls around faults](stalls-around-faults.md) have their own lists.

## Found in 0.7.0, and still open

Outside testers and [those of 0.8.0](testers-of-0.8.md) showed these. The causes come from reading, and the ideas are untried.

| Scripts | Cause, and an idea |
|---|---|
| `write-starves-at-busy-row` | `WaitingCalls.endHolds` takes a call out of a key's line after a while, and its next copy joins the end. Rounds keep their places. Clients' calls could go ahead of rounds. |
| `PausesOnlyDelayTest.knownIssueAtTheResume…` | A partition lends keys before it runs its backlog. [The design](a-pause-only-delays.md#tuples-among-a-rivals-inputs) says what a fix must mind. |
| `PausesOnlyDelayTest.knownIssueAYoungerTrigger…` | `Runner.tryTask` drops a task whose trigger a paused rule holds, so it keeps no place at its key. [More](bugs/held-trigger-is-passed-in-its-bag.md). |
| `cut-off-service-stays-ready` | `Twins.call` needs the cluster to learn of a twin, and without it a service cannot tell a cut from an outage. A fix needs services that know each other. |
| `held-write-fails-other-writes` | Callers who share a request in `Writes.Lane` share its wait. The lane aside takes only writes whose wait the client can foresee. For a held key it needs the leader to name the held keys before the copy is renewed, after about a third of a second, or the request is in doubt and cannot be split. So early it cannot tell an outage from a busy row, whose writers would lose their place. Not built. |
| `kafka-backlog-shuts-out-writers` | `Appender` skips the `WriteGate`. Passing it was tried, in one run each: no write got 429, but they took 0.9 s on average and up to 3.9 s, since one batch overdraws its grant. Asking before every batch changed nothing. Batches must be cut to the grant. |
| `admitted-write-saved-in-part`, `saved-write-repeat-is-busy`, `write-outlasts-timeout` | `Admission.grant` gives room that `refuses` will not honour. `AsyncSpace.write` passes the gate before it looks its key up, and `Space.whenThereIsRoom` gives each try the whole timeout. |
| `one-waiting-task-stops-others` | A leader has one round under way for each set of partitions, and `Rounds` calls off only widened ones. So a lone round that queues behind a held key occupies its set for the whole outage. |
| `sealed-hold-outlasts-lost-partition` | A sealed hold never lapses (`Revisions`), and ends only by entering the next revision, which needs every partition's report (`Switching`). |
| `parts-pass-the-time-limit` | `Budget.help` adds a helper's time only when it ends, and `Parts.run` does not compare the sum with the limit. |
| `keyed-take-consumes-refused-tuple` | `RecordChecks` reads only the constructors of a sealed interface's cases, and misses their methods. An enum's constant with a body is missed alike. |
| `deploy-refuses-own-cursor` | `ResolvedMatch.fingerprint` hashes the filter's key, which is there only while the key is a plain accessor. |
| `rollback-ends-http-workers` | `TakeVerbs` answers `Unfit` whenever a search found nothing else, and `worker.py` exits on any error. |
| `copied-table-parks-task` | Once three constant arrays share a length, each store to an array of their type makes two hash lookups in `ObjectSet.containsArray`. |
| `renewal-keeps-ending-authority` | `Authority.issue` never looks at the authority's end, and `KeyFolder.warnings` has one advice for all. |
| `rollback-ends-watch` | Not traced. |

## By their scripts

| Script | Cause, and an idea |
|---|---|
| `added-edges-outgrow-small-node` | It gave no verdict in three runs on a crowded machine, nor in one on 0.7.0, since the node refused the edges as full. |
| `drain-loses-partition-zero` | [Its file](bugs/drain-loses-partition-zero.md) has the designs. |
| `lagging-region-refuses-stale` | [The services hold no run in common](bugs/lagging-region-refuses-stale.md), and no replica is left to catch up from. No design is small. |
| `full-run-refuses-takes` | [The outputs belong to a run that has not ended](bugs/known-H3.md). |
| `page-expires-after-checkpoint` | [A replica cannot replay a version from before its checkpoint](bugs/page-expires-in-restart.md). A fix was undone, since it filled disks. |
| `old-copies-on-majority` | [They can equal what a power cut leaves](telling-an-old-copy.md#what-cannot-be-told). |
| `restored-namesake-keeps-tokens` | [A restore compares only names](bugs/restored-namesake-keeps-tokens.md). A fix was undone, since it ended good tokens in a recovery. |
| `revoked-token-works-at-service`, `dead-service-fails-revoke` | [The cluster knows a service only by its connections](bugs/revoked-token-works-at-service.md). |
| `fast-node-ends-incident-early`, `two-fast-of-five-fire-early` | [A node trusts the clocks that have answered](bugs/fast-node-ends-incident-early.md). A lone node cannot be mended. |
| `large-run-ends-watch` | [A run's events are held until it ends](bugs/watch-shows-half-done-run.md). |
| `unfinalized-traffic-misses-lost-end`, `kafka-traffic-waits-for-runs` | [The space keeps the reader's witness](bugs/unclean-election-skips-records.md) only once finalized, and each save begins with a read. |
| `slow-reader-ends-mixed-pipeline` | [The client looks like one that has left](bugs/slow-reader-ends-mixed-pipeline.md). Unread requests could be held as bytes. |
| `shut-out-service-stays-ready` | [`/ready` asks only the cache](bugs/shut-out-service-stays-ready.md), also in 0.6.0. |
| `saturated-core-starves-scan` | [Not traced](bugs/saturated-core-starves-scan.md). |

## Others

The known issues name their tests, where they have any.

| Bug | Cause, and an idea |
|---|---|
| Keyed calls need the control group | [For 16 minutes after a deploy that holds the space](bugs/jar-from-one-node.md), if the key's home is lost too. |
| A sound map can be refused, or a retry drop rows | The first needs [what 0.4.0 stored](an-index-that-cannot-be-trusted.md), and the second [a task that fails just at a switch](bugs/parked-before-a-cell.md). |
| Finalizing makes updates 1.3 s stale | [The new rules probably start cold](a-deploy-without-a-hold.md#result). |
| A node that loses 25% of its packets stalls runs for up to 2.9 s | [Its verdict takes over 2 s](the-fault-table.md#what-worked). |
| With 1,000 partitions on each small node, a large write ends as unknown | [The hang is mended](bugs/many-partitions-fill-small-heaps.md). Messages that wait for commits are still not counted. |
| Slower than before | [`short-hot`, a node's return at 150,000 updates a second, and perhaps single calls](figures-of-0.5.0.md). Not traced. |
| A new merge's errors lack room | [Reservations are not stored](bugs/regrouping-waits-for-room.md). |
| Triggers at a key lose their order | Other rules pass a held task, since they may make room. [A whole fix was undone](bugs/held-task-overtaken.md), and [a narrower one](bugs/burst-reorders-a-key.md) covers some bursts. |
| In a later tier, a timer misses another partition's write | [The run's opening lacks the time at which tier 0 began it](bugs/lagging-tier-overtakes-write.md). |
| Some takes with an older record cannot get a tuple that was parked | [It keeps the mark of a skipped field](bugs/skipped-field-escapes-match.md). Found by reading, and not yet shown. |

## Weaker promises

[Promises that were weakened](weaker-promises.md) judges 22 of them. Sixteen are neither restored nor shown to be necessary, and so are open bugs.

## Leads, from reading

| Part | Suspicion |
|---|---|
| Members | A lone node that goes back twice may reuse its life's number. A repair from a dead source may overfill its target by stale sizes. |
| Stalls | [The last check](last-check-of-0.6.md) stalled twice at its whole load on a busy machine. Nobody has run it on an idle one. |
| Cuts | [The outside check](last-check-of-0.4.md) saw no scan of a space in runs succeed during one partial cut. |
| Memory | Room for leaders' large answers is shared by all spaces. Very many tiny spaces. [Some long JDK calls](bugs/long-jdk-call-holds-partition.md) cannot be stopped. [The room for loans](room-for-loans.md) rests on an estimate. |
| Engine | "Retry all" lasts as long as a feed outruns its pages. Throughput falls sharply once a remote key passes 256 rows. A large key's `View` cannot be read after its query returns. |
| Meridian | `stale=ok` [gets 503](bugs/stale-lookup-waits.md) for rows whose version no live replica has. Origins files with notes of two lines can be refused. |
| Late calls | Paused Java clients have met late delivery only in the simulator. |
| Leases | `lease-born-expired` failed twice at a load of 70 to 90, and passed on each rerun. A completion that is sent back to be dated again may be the cause. |
| Lasting faults | The rule that a run ends within 5 s leaves out slow disks, and bad links in large clusters, since it failed there. Ten minutes of overload have not been tried for false verdicts; 400 s gave none. |
| Upgrades | A new control leader ignores a hung 0.4.0 node's report, so during a roll moves to that node wait. One stall of 5.6 s in a roll was not explained. |
| Large clusters | Standby links may prolong an overload of more than 80 nodes: a trial of 84 on a few cores collapsed, with no older build beside it. A dark machine has not been tried under the slower beats. |
| Other histories | Once, beside a low disk and a narrow link, a full node did not withdraw, and a write was refused. That [has not shown again](scripted-tests-on-other-seeds.md#a-low-disk-beside-a-narrow-link). |
| Removals | Once, on an overloaded machine, `cluster remove --accept-data-loss` freed a partition, and then failed with "not a member". |
| Releases | Nobody has tried a full space at the switch, or the old map's deletion under load. |
| Kafka | One restart of a connector after SIGTERM stalled for 17 s. Where the leaders' epochs do not show a lost end, [the space's witness](bugs/unclean-election-skips-records.md) misses one in 65,536. |
| Tables | Nobody has tried slow or vanishing readers of a streamed table under heavy traffic. The indexes of segments and the kept lengths are not counted in `--cache-mib`. |
| Bursts | No test shows that [the two bounds on a pause](bugs/burst-reorders-a-key.md) are enough. Simulated pipelines of growing tuples stalled on a small heap, with or without that fix. |
| Takes | `Sifting` ignores earmarks. |

## Tests

| Test | What a second reader found loose |
|---|---|
| `OverloadTest` | [Slightly, with reason](tests-that-pass-every-time.md#two-tests-that-leaned-on-one-history). |
| `LostMachineTest` | Its seeds all have quick links. Its bound over a calm run should also meet slow ones. |
| The simulator's excuses | `Supplied.mayPark`, and an `EXPIRED` that comes too soon. |
| The serial replay | It [allows a watch half-done values](bugs/watch-shows-half-done-run.md) in a cluster that is finalized in mid-storm. |
| The simulator's `Operator` | A false "name the rest" could pass when two nodes are lost. |
| `CutsTest.newLeadersKnow…`, `ScriptedFaultsTest.aThousandPartitions…` | In runs the first kills only after the heal. In the second, a run that kills the planner's node may end after its moves. |
| `RivalReleasesTest`, `RoomTest`, `ControlMachineTest` | No write after the fence; an `Abandon` in place of a release; no restore while jars linger. |

Not yet read by anyone else: the audit's `checks/quitters.py`, `host.Headroom`, and the changes to `RemovalTest`, `OldFoldersTest` and `AcceptedLossTest.remove`.

Nobody but their authors has tried these on real processes: the fixes of room for a new merge, of mirrors after a loss, and of requests behind a slow take. The same goes for the last fixes:
records in templates, long writes across a rollback, a small space's last version, namesakes in older layouts, the refusal of a rollback from a lost jar, a restore as the fifth node leaves, a keyed take's earlier record, and the lost report.
Nobody else has read the changes to `LostProgramsTest`.

The fixes of [a burst that was called full](bugs/burst-called-full.md) and of [a departed leader](bugs/follower-keeps-departed-leader.md) have tests only in the simulator. Trials of [late merges](bugs/late-merges-end-node.md) on real nodes proved little.
