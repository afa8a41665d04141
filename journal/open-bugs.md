# Open bugs and untried leads

The [known issues](../docs/known-issues.md) say what a user sees. This has what it takes to mend them. All were found by models that had not
written the code, or by a fix's author in what it left. [The caveats](caveats.md) and [the stalls around faults](stalls-around-faults.md) have their own lists.

## With a script

| Script | Cause, and an idea |
|---|---|
| `drain-loses-partition-zero`, `watches-share-48-mib` | Each has a file of its name in [bugs](bugs), with designs or an unfinished attempt. |
| `lagging-region-refuses-stale` | [The services hold no run in common](bugs/lagging-region-refuses-stale.md). No design is small. |
| `full-run-refuses-takes` | [The outputs belong to a run that has not ended](bugs/known-H3.md). |
| `overflow-breaks-class` | [Mended in part](bugs/overflow-breaks-class.md). A probe of the stack works, but is too slow. |
| `page-expires-in-restart` | [A fix was undone](bugs/page-expires-in-restart.md), since it filled disks. |
| `mass-release-stalls-partition` | It came with the fix of a worse bug, and has a file of its name in [bugs](bugs). |

## Without one

| Bug | Cause, and an idea |
|---|---|
| Keyed calls need the control group | [For 16 minutes after a deploy that holds the space](bugs/jar-from-one-node.md), if the key's home is lost too. |
| A majority of emptied disks can still go unnoticed | This is outside the guarantees, and [four cases remain](emptied-disks.md#what-remains). |
| A damaged map can be served, or a sound one refused | [Both need what 0.4.0 did or stored](an-index-that-cannot-be-trusted.md), or a task that fails just at a switch. |
| A Java query refuses another revision's records | `LookAlikes.convert` needs identical records. |
| Finalizing makes updates 1.3 s stale | [The new rules probably start cold](a-deploy-without-a-hold.md#result). |
| A node that loses 25% of its packets stalls runs for up to 2.9 s | [Its verdict takes over 2 s](the-fault-table.md#what-worked). |
| Four voters that a cut splits in halves | [Consensus takes no detour](bugs/even-voters-split-by-cut.md). |
| Seeds 500009542 and 500022401 | [A follower that misses a death, and a late return](last-check-of-0.5.md#the-simulator). Both have since been [traced and mended](six-failed-seeds.md). |
| Small nodes with 1,000 partitions each give each other up | Three of six runs hung, and none of three on 0.4.0, so it may be new. Not traced. |
| Slower than before | [`short-hot`, a node's return at 150,000 updates a second, and perhaps single calls](figures-of-0.5.0.md). Not traced. |
| A regrouping lacks room | [Reservations are not stored](bugs/regrouping-waits-for-room.md). |

## Where the manual promises less than 0.3.0's, with no proof that it must

- A trigger that waits for several keys may be passed on a node without room to index them.
- A deploy that adds a rule is refused if its tasks would not fit, even if the rule would consume the tuples.
- A timer that a deploy adds may be late by a fiftieth of the tuple's age. A restore resets that age.
- A rollback from tiers parks backward tasks of a run that has not ended after 30 s.
- A slow keyless HTTP take is broken off if its tuple is changed meanwhile.
- A deploy that moves a table's keys is refused for up to an hour after a taker died in mid-take.
- A node that is full may drop the last version during a run, and a mirror's misses then expire.
- In runs, a keyed call waits for its key's home.
- Above 80 nodes, a detour takes up to 20 s.
- Meridian refuses origins and added edges by an estimate of up to five times their size.

In runs, [a tier takes no writes while a run cannot begin](bugs/task-misses-earlier-write.md). That is weaker too, but the order of writes demands it.

## Leads, from reading

| Part | Suspicion |
|---|---|
| Members | A lone node that goes back twice may reuse its life's number. An old copy of a lone node without `--join` may lead if its peers' dials hang. A repair from a dead source may overfill its target by stale sizes. |
| Cuts | [The outside check](last-check-of-0.4.md) saw no scan of a space in runs succeed during one partial cut. |
| Memory | Room for leaders' large answers is shared by all spaces. Very many tiny spaces. Long JDK calls such as `modPow` cannot be stopped. |
| Engine | "Retry all" lasts as long as a feed outruns its pages. Throughput falls sharply once a remote key passes 256 rows. A large key's `View` cannot be read after its query returns. |
| Meridian | `stale=ok` waits for rows whose version no live replica has. Origins files with notes of two lines can be refused. |
| Late calls | A node that is paused for under a second may resend an HTTP write before it has read the caller's hang-up. Operators' commands, discards and paused Java clients have met late delivery only in the simulator. |
| Leases | `lease-born-expired` failed twice at a load of 70 to 90, and passed on each rerun. A completion that is sent back to be dated again may be the cause. |
| Lasting faults | The rule that a run ends within 5 s leaves out slow disks, and bad links in large clusters, since it failed there. Ten minutes of overload have not been tried for false verdicts; 400 s gave none. |
| Upgrades | A new control leader ignores a hung 0.4.0 node's report, so during a roll moves to that node wait. One stall of 5.6 s in a roll was not explained. |
| Large clusters | Standby links may prolong an overload of more than 80 nodes: a trial of 84 on a few cores collapsed, with no older build beside it. A dark machine has not been tried under the slower beats. |
| Other histories | A draft whose extra random draws dealt the simulator's seeds anew failed twice. `LostMachineTest` has since been [traced and mended in part](bugs/dead-relay-stalls-each-stage.md). Beside a low disk and a narrow link, the full node did not withdraw, and a write was refused; that [has not shown again](scripted-tests-on-other-seeds.md#a-low-disk-beside-a-narrow-link). |
| Removals | Once, on an overloaded machine, `cluster remove --accept-data-loss` freed a partition, and then failed with "not a member". |
| Releases | Nobody has tried a full space at the switch, or the old map's deletion under load. |
| Kafka | One restart of a connector after SIGTERM stalled for 17 s. |
| Tables | Nobody has tried slow or vanishing readers of a streamed table under heavy traffic. The indexes of segments and the kept lengths are not counted in `--cache-mib`. |
| Takes | `Sifting` ignores earmarks. A backup may revive a late return that waits behind a removal. |

## Tests

| Test | What a second reader found loose |
|---|---|
| `OverloadTest` | [Slightly, with reason](tests-that-pass-every-time.md#two-tests-that-leaned-on-one-history). |
| `LostMachineTest` | Its seeds all have quick links. Its bound over a calm run should also meet slow ones. |
| The simulator's excuses | `Supplied.mayPark`, and an `EXPIRED` that comes too soon. `SerialReplay` trusts any late return that is called void. |
| The simulator's `Operator` and `Nemesis` | A false "name the rest" could pass when two nodes are lost. A machine that rejoins under a new id counts as repaired too soon. |
| `CutsTest.newLeadersKnow…`, `ScriptedFaultsTest.aThousandPartitions…` | In runs the first kills only after the heal. In the second, a run that kills the planner's node may end after its moves. |
| `RivalReleasesTest`, `RoomTest`, `ControlMachineTest` | No write after the fence; an `Abandon` in place of a release; no restore while jars linger. |

Not yet read by anyone else: the audit's `checks/quitters.py`, `host.Headroom`, and the changes to `RemovalTest`, `OldFoldersTest` and `AcceptedLossTest.remove`.

Nobody but their authors has tried these on real processes: the fixes of room for a new merge, of mirrors after a loss, and of requests behind a slow take. The same goes for the last fixes:
records in templates, long writes across a rollback, a small space's last version, namesakes in older layouts, the refusal of a rollback from a lost jar, a restore as the fifth node leaves, a keyed take's earlier record, and the lost report.
Nobody else has read the changes to `LostProgramsTest`.
