# The scripted tests on other seeds

A test that passes only on its own seeds may hide a bug. So a model ran the simulator's scripted tests on others, in two ways, each by a line in `World.of` that was then taken out.

- **Other speeds.** A number is added to the seed. That also draws other speeds of links, disks and workers.
- **Other histories.** Some draws are thrown away after the speeds are drawn. Any change to the product does much the same, so this shows what may fail next in CI.

## Other speeds

Every class but `CampaignTest` and `AcceptedLossTest` ran once, mostly with far quicker disks. Of 1,277 cases, 28 failed.

| Test | Cause | Whose |
|---|---|---|
| `FullNodeTest` | [A node stayed for 2 s after any return](bugs/refilled-node-holds-writes-up.md). | The product's |
| `LostMachineTest` | [Idle links beat too slowly](bugs/dead-relay-stalls-each-stage.md). On slow links a run also takes 0.7 s of its second with no fault. | The product's |
| `OverloadTest.aSlowFollower…Withdraws…` | [A small node passed its budget as it withdrew](bugs/withdrawing-node-is-overrun.md). | The product's |
| `OverloadTest.aProducerSlows…` | It counts while some timers are not due. A second later the count is right. | The test's |
| `TuplesAwayTest.anAwaitDoesNotFinishWhileATasksInputIsAway` | Its order is written after the `await` began, so the promise does not cover it. A partition takes its "quiet" back only when it is asked again, and with a wait of 0.6 s the test passes. | The test's |
| `LimpingTest`, 10 cases | Nodes found themselves slow before any fault, since [readings move a simulated clock](six-failed-seeds.md). In the two cases that were tried without that, no sound node limped. | The simulator's |
| `ManyPartitionsTest.aQuietLeader…` | A successor was elected within the 300 ms, so "finished" was true. | The test's |
| `HungDiskTest` | The lead moved before the node had withdrawn. | The test's |
| One case each of `EmptiedDisksTest`, `ScriptedFaultsTest` and `ManyPartitionsTest` | The set-up did not come about: replicas lay elsewhere, or a slowed disk was still quick. | The test's |
| `RepeatsAcrossUpgradesTest` | It weighs the JVM's heap, which other tests shared in this trial. | The trial's |
| `LastSurvivorTest`, 4 cases, and one of `EmptiedDisksTest` | A drained node had not left after 20 s. Its replica was sent to the node that had just been killed, and such a move waits until that counts as dead. | The test's |
| `ManyPartitionsTest.chunksToAll…` | 369,000 posts against a bound of 250,000. Quicker commits probably make smaller chunks. | Not traced |

`OtherSpeedsTest` keeps two of these as known issues. Among nine seeds whose syncs take under 1 ms, the walk made 62,000 to 464,000 posts, and six passed the bound. Sound nodes limped in five seeds of sixteen.

## Other histories

| Test | Failed | Cause | Now |
|---|--:|---|---|
| `LostMachineTest` | 10 of 36 | As above. | With the product's fix, 1 of 15 still failed; see below. |
| `SlowCheckpointTest.aLeaderWaits…` | 2 of 12 | It counted old rows in the middle of a later checkpoint. | It first waits up to a second for that to close. 16 of 16 pass. |
| `EmptiedDisksTest.aNewGroupWaits…` | 7 of 12 | It looked for a new space before any node's map had it. | It waits for the map. |
| `PartialCutTest.fourVoters…` | 2 of 13 | The only node that reached both sides was being drained, and left. | Another joins. 40 of 40 pass, and it still fails without the detours. |

130 classes also ran once in one other history, and five more failed. Another model later ran those five in about 30 histories each, and traced them. `-Dsim.history=N` now does what the line in `World.of` did.

| Test | Failed | Cause | Now |
|---|--:|---|---|
| `LostMachineTest` | 2 of 5 | The product's: [a dial to a dead node](bugs/dial-to-dead-node-stalls-stage.md). The test's client also drew up to twice a real one's patience, which the bound does not allow for. | With the fix and a real client's patience, 50 losses took 277 to 543 ms of the 600. |
| `NoDiskRestoredTest` | 12 of 30 | The product's: [an emptied node waited for a dead seed again](bugs/emptied-node-waits-for-dead-seed.md). | Unchanged, and 41 of 41 pass. |
| `KeysWithoutHomeTest`, `UnfinishedUpgradesTest`, `LostLayoutsTest` | 18 of 30 for the first two | The tests'. The control group lies on the first three nodes to join, which is a race, and their set-ups need it apart from some partition. | `Script.withVoters` fixes who joins first. |
| `LateCallsTest.thePiecesOfALargeWrite…` | 12 of 100 | The test's. Its client drew a patience far below the second for which its connection was held, and then rightly sent all again. | The client waits 2 s. 251 of 251 pass, and it still fails if a copy's life ignores the queue. |
| `LateCallsTest.aCallThatWaitsForALongBatch…` | 9 of 600 | The test's. A renewal may cross the answer on the wire. In one more, the simulated leader's clock leapt ahead. | No further copy gets through after the batch, and the call must end all the same. 251 of 251 pass, and it still fails without renewals. |

## A low disk beside a narrow link

A draft once had a write refused beside these two lasting faults. Its seed was not kept. 1,500 fresh seeds with just these faults, and no storm before them, refused none.
One stalled at level 4, where [no node can notice such a link](a-link-must-deliver.md). `NarrowLinkTest.knownIssue…` shows that.

## Tests that were made stricter

| Test | Now | Planted fault |
|---|---|---|
| `ScriptedFaultsTest.aThousandPartitions…` | Every run begins amid six moves or more, and must end amid some. Only one that kills the planner's node may be repeated. | The planner drains, but evens nothing out. The old test passed, and the new one fails. |
| `MergesAcrossUpgradesTest` | Reads under load must fall on both sides of a switch. | Each switch comes 3 s late, after the load. Likewise. |
| `LateReturns`, `Overwrites` | A take that was given up excuses only a tuple that it matches. A cut from any node still counts. | None in the product. `LateReturnsTest` has such a history. |

The first test once demanded moves at the end of every run. That fails in 3 histories of 9, and in 1 of 16 even if each run waits for moves to begin. A new control leader starts none until every node has told it its size.
