# Scripts that gave no verdict

## Clusters and maps

Each of these gave no verdict in [the last check of 0.6.0](last-check-of-0.6.md).

| Script | What stands for it |
|---|---|
| `known-K28` | It cannot arise. It needs the loader of 0.4.0, which skipped no map numbers after a loss, and a node now refuses every process from before 0.6.0. That loaders skip them is tested by `MapNumbersTest`, and under a running service by `LostClusterTest.theReleaseAfterALostOneGetsNeitherItsNumberNorItsCells`. |
| `known-K30` | It cannot arise, for the same reason: it needs the `restore` of 0.4.0. Its control, a restore by this release, is `DamagedIndexTest.aRestoredSpaceIsRefusedOnlyIfItsBackupCameAfterTheLoss`. |
| `finalize-trusts-node-at-old-address` | It can arise, with a node of 0.6.0. No test covered the command's own question, so `ClusterCommandTest.noNodeTellsFinalizeOfItsReleaseInThePlaceOfOneThatHadItsAddress` is new. `FinalizerTest` shows that a node without an answer stops the command. |
| `autoscale-removes-live-machine` | It can arise. The test that its fix names had been replaced by one in which the machine is shared from the start. `ClusterCommandTest.aReleaseThatHasFailedIsGivenUpOnceANewNodeHasTheMachine` is new, and has the script's order: the command fails, a node joins there, and the command works again. |
| `old-closure-stays` | It can arise. `ReleasedSpaceTest.openLiftsAClosureOf010EvenAfterItIsSentAgain` is new. It takes the script's steps on a space that the real 0.1.0 left, and does not accept a warning in place of the fix. |
| `origins-kill-service` | It only ran out of time, and held when it was run again. `SmallServiceTest.aLargeOpenCellIsNotHeldForEachPlaceOriginOrSearch` has its case in every run of the tests. |
| `old-map-reach-gets-500` | The same. `RegionsTest`, in `beginAgainAtALaterRun`, makes another region miss the run every time, where the script had to race for it. It tests the cause, and not a reach set on a map of 0.4.0. |

## Takes and rollbacks

These fail or give no verdict on 0.7.0 as they are written. Each was run again with one change, and held.

| Script | Why, and what stands for it |
|---|---|
| `known-K13-node-kill-loses-unsent-take`, `known-K13-dead-taker-loses-tuple` | They look only in the bag, and the tuples are now [in doubt](../docs/commands.md#tuples-in-doubt). With that list, none of 60,000 was missing after three kills of a node, and each of three dead takers' jobs could be returned and taken. |
| `rollback-join-grafts-field`, `rollback-moved-row-loses-field` | Their rollback is now refused, since a rule can see two records with newer fields. With `keep_fields=true`, the tasks that would misplace a field are parked, and no value is lost. They need no older release: their `OLD` is a program's text. |

## In the last check of 0.7.0

Eight are retired, since each needs a process below level 6 to work beside this release.

| Needs | Scripts |
|---|---|
| A command or node of 0.4.0 | `known-K28`, both `known-K29`, both `known-K30`, and `finalize-trusts-node-at-old-address` |
| A node of 0.2.0 | `remove-takes-old-release-for-dead`, `half-upgrade-silent` |

`old-backup-quota` and `old-map-reach-gets-500` need an old release only to make their data, and held. These eight were adapted, and held. Nobody else has checked the changes.

| Script | Change |
|---|---|
| The two rollbacks above | `keep_fields=true` |
| The two `known-K13` above | They failed as written. `node-kill-leaves-takes-in-doubt` and `dead-taker-leaves-tuple-in-doubt`, in `tools/bounds`, ran in their place. |
| `kafka-successor-goes-back`, `kafka-replay-reopens-road` | The proxy passes `/v1/feed-end` on, so the reader dies at its first rows. |
| `known-K19` | No reader may have read the new topic before its group is reset. The script then resets it. |
| `old-closure-stays` | It finalizes, and no longer takes a warning in place of the fix. |
