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
| `OverloadTest.aSlowFollower…Withdraws…` | A small node passed its budget after it had withdrawn. | The product's |
| `OverloadTest.aProducerSlows…` | It counts while some timers are not due. A second later the count is right. | The test's |
| `TuplesAwayTest.anAwaitDoesNotFinishWhileATasksInputIsAway` | Its order is written after the `await` began, so the promise does not cover it. A partition takes its "quiet" back only when it is asked again, and with a wait of 0.6 s the test passes. | The test's |
| `LimpingTest`, 10 cases | Nodes found themselves slow before any fault, since [readings move a simulated clock](six-failed-seeds.md). In the two cases that were tried without that, no sound node limped. | The simulator's |
| `ManyPartitionsTest.aQuietLeader…` | A successor was elected within the 300 ms, so "finished" was true. | The test's |
| `HungDiskTest` | The lead moved before the node had withdrawn. | The test's |
| One case each of `EmptiedDisksTest`, `ScriptedFaultsTest` and `ManyPartitionsTest` | The set-up did not come about: replicas lay elsewhere, or a slowed disk was still quick. | The test's |
| `RepeatsAcrossUpgradesTest` | It weighs the JVM's heap, which other tests shared in this trial. | The trial's |
| `LastSurvivorTest`, 4 cases, and one of `EmptiedDisksTest` | A drained node had not left after 20 s. | Not traced |
| `ManyPartitionsTest.chunksToAll…` | 369,000 posts against a bound of 250,000. Quicker commits probably make smaller chunks. | Not traced |
