# Fault tests that changed after 0.5.0

A fault test may be replaced only by one as strict. Nine had been made easier, or were said to be. A model that had written none of the changes read each, and ran the earlier form where one still applied.

| Test | What had changed | Verdict | Now |
|---|---|---|---|
| `LateCallsTest` | Three tests' clients wait 2 s before they doubt a node, where they drew 0.5 to 2 s. Clocks agree in all three. | Too wide. Only the test that holds a link for a second needs that patience, and only the long batch needs the clocks. | The other two use 0.5 s. The held link also meets a real client's 1 s, held for half that. The ordinary write has its old clocks. |
| `LateCallsTest`, the long batch | It cuts the link after the first copy, where it counted copies. | Sound. A renewal may cross the answer, and the call must still end without another copy. | Unchanged. |
| `LostMachineTest` | Its client has a real one's patience of 1 s. | Sound. The bounds are the same, and describe a real client. The earlier form also passes on its three seeds. | Unchanged. |
| `LastingScansTest` | It came back after [an undone fix](bugs/page-expires-in-restart.md) with 20 rows for 300, no large rows, and one test fewer. | Weaker: it left out what the product fails. | 300 rows, which pass. The rest is back as `knownIssue…`; see below. |
| `RegionsTest` | A lookup that always misses its run must end, where it had to be refused. | Sound. The refusal was [the bug](bugs/long-route-always-429.md). It checks only that the last attempt ends, and not a route. | Unchanged. |
| `CutsTest` | A recall during a cut says "nothing is remembered", where it waited. | True, since the write now [waits unsaved](the-order-of-writes.md), as it might in the network. But the class no longer recalled a saved write. | A second test does. It fails if a recall does not wait for the cut. |
| `NewLifeTest` | A lone node that lost a checkpoint starts with `--accept-data-loss`. | Sound. Without the flag the simulated space never finishes, but a real node refuses to start, as in 0.5.0. | Unchanged. |
| Timers in storms | Clocks agree while timers are judged. | Sound, as [the failing clocks](six-failed-seeds.md) were far outside the guarantees. But it also ended their judging on any skewed clock. | `SkewedClocksTest` demands that timers of 10 s fire within 0.5 s, at rates of 0.99 and 1.01. |
| `LaggingWatchesTest` | Its 50 watches have templates of their own. | Sound. Equal ones now share events, so the old load made an entry of under 1 MiB and never met the bound. The new one fails without the bound. | Unchanged. |
| `ManyWaitersTest` | 16 partitions for 4. | Sound for the node's bound, which 4 no longer reach. They meet each partition's own, which the class then left out. | Both loads. The old one fails without the partition's bound. |

## What the strict scans show

- With rows of 1.5 kB, checkpoints pass a scan's version, and a restart ends the scan. That was known.
- With two replicas of three down, a page is "no longer kept" on the word of the third, which was away when the scan began. Once another is back, the same cursor gives the right rows. It should be "not available". The mend was undone along with the fix, and was not tried again.
- An abandoned scan's pins need only hold some memory after a restart. The old bound of 300 kB needs large rows, whose pins a restart loses.

The tests that this check changed ran in 28 histories, and one case failed once: a scan of large rows outlasted the rolling restart, probably since the first node stopped before any checkpoint. Six more writes before the restart made that happen every time. The test now writes until every node has a checkpoint, and shows the fault in 16 histories of 16.

## Leaders after scaling

`ClusterCommandTest` demanded that each of three nodes lead two groups. But a crowded machine can starve a node, which is then called slow and rightly leads none.
So 26b81c94 replaced the check: the leaders must add up to six, and each node that is not slow must have at least its share.

A second reader, a model, found that slightly weaker. It was tightened as advised in dba464a6, and now also demands three nodes, of which at least one is not slow.

## A returner with its old disk

A node was removed, joined again under the same id, and then got back the folder of its removed self, which ended it for good. The simulated operator only drained it, as it does any returner.
A group that had also lost another node and its power then waited, and said to use `cluster remove`, which the operator never did. It now removes such a node, as it already did one that had returned under a new id.
No check changed. A second reader, a model, found it sound: it is what the cluster tells a real operator to do.

## After 0.6.0

A model that had written none of these changes read each one. It did not run the earlier forms.

| Test | What had changed | Verdict |
|---|---|---|
| `FullNodeTest`, its known issue | The failure must say "Refused", "is not available" and "leader", where it had to say "no leader". | Sound. It asserts an open bug, and its control must still serve. It would also accept another cause of a missing leader, as it did before. |
| The checker of promise 1 | A removed tuple may be listed as in doubt, where it had to reach a client. | As strict. A listed tuple counts only once for each that a vanished taker got, and must have left the space. Takers never vanished before, so earlier histories are judged as they were. Seed 846125142 was mended in the product. |
| The checker of watches | Half-done values no longer pass before `cluster finalize`. | Stricter. |
| `stale_broker`, `lost_progress`, `remade_topic`, `transactions` | Names and shared set-up. | The same demands. |
| `backup_mid_request` | The relay hides a request's place, where the case undid the service's second write. | Sound: the new rules cannot leave that state, and the demands are the same. |
| The mishap `finalize` | Deleted with level 5. | Its case cannot arise. But no mishap now runs a connector through `cluster finalize`; one [trial](leads.md#kafka-turning-round-and-dozers-before-070) did. |
| The script `late-reader-repeats-request` | Deleted. Its successor came after 13 minutes. | Covered. `FeedPlacesTest` repeats requests with no idempotency key, and the slow mishap `late_successor` remains. |
| `FeedPlacesTest` | It lost the case of three partitions. | Slightly weaker: a feed's repeats through a release are no longer tried on a space that stays without tiers. Another test does release such a space under a feed. |
| `FeedsTest`, `FeedsFixtureTest` | Refusals at levels 4 and 5 are gone, and the cases before finalize use 0.6.0's fixture. | Sound, since no cluster can be at those levels. An incident is now held to the right result at both levels. Their limits had gone from 120 s to 600, and are back. |
| `ItineraryTest`, `OsrmTest` | They expect the new turning places and prices. | As strict: the oracle is still exact, and its towns have gained main roads and circles. |
| `RandomStopsTest` | Its lower bound lets a car that has met a ban turn round for nothing anywhere later on that leg. | Weaker on towns with bans, where a route that wrongly skips a turn's price now fits between the bounds. Among main roads it checks no times at all. So no test has exact times for bans beside main roads. |
| `scripts/check-routes.py` | It allows private roads, and skips the count of zones on any route that touches one. | Sound for what it judged before, since such routes used to fail. Their counts are unchecked. |
| `WriteOrderTest`, a removal after a completion | In runs it no longer looks at the result, but only that the call waited. | The case is new since 0.6.0, and the manual promises no such order within a run. |

The same reader changed `Traffic.observe` in `tools/kafka`, which read only the first page of `/v1/traffic`. A page ends after 250 ms, so on a crowded machine it reported a lost edge that a later page had. It now reads all pages, and demands the same. A third reader checked that; see below.

`FullSpaceTest.aRestoreMayFillMoreThanTasksCould` now drops the small cluster's own empty space before it restores. It demanded that a restore fill the reserve beside a live space, which stops that space's writes.
Its demands on a restore that is alone are the same, and `aRestoreThatWouldStopALiveSpacesWritesIsRefused` covers the other case. A third reader checked that; see below.

## A third reader, before 0.7.0

This model wrote none of these changes, and judged them by reading.

| Test | What had changed | Verdict |
|---|---|---|
| `Traffic.observe` in `tools/kafka` | It reads every page. | Sound. Each page is at least as new as the one before, so it rightly compares only if its first page is as new as the last that it saw. It drops a reading in which any page fails, but the final check still needs one whole reading. |
| `AccessTest.takeFrom` | It first repeated a failed request, and now sends one on a new connection. | As strict as at first, and stricter than the repeat, which hid any failure once. The statuses that it demands are the same. |
| `FullSpaceTest.aRestoreMayFillMoreThanTasksCould` | It drops the cluster's empty space first. | Sound for the new promise, with the same demands. But the promise is narrower: a backup that nearly fills a cluster no longer restores beside even an empty space. |
| `KeysWithoutHomeTest` | New keys need not go on without their home, and several `succeed` became `attempt`. | Sound for the new promise, and stricter on wrong answers. `attempt` would pass if every call were refused, but two cases demand that repeats and some new keys go on, and every count of applied writes stands. A repeat that a deploy has moved may now wait for its home, which the manual did not say, and now does. |

[The proof](a-key-without-its-home.md#what-no-design-can-have) behind the last holds as it is stated, but for a narrower claim than is made of it. It needs two outages whose live nodes have none in common, so more than half of the nodes are down in one.
The bug had two of five down, and any two sets of three share a node. A design that noted each key at a majority of all nodes would keep all three promises there.
It would cost every keyed call a write to most nodes, so waiting may still be the better choice; but it is a choice.

The outside check's `release-exact` changed too. A release that times out is now recorded, and may switch the map once, at any later run, or never. It used to be left out, so its switch counted as wrong answers.
A record without such a release is judged as before.

## Stolen time

A second reader, a model, found the first change below stricter, since it asserted a bug and now forbids it. The second is slightly weaker: nothing now tests a leader and its followers that slow down together, where a lead may move in vain. That costs only time.

- `OtherSpeedsTest` expected sound nodes to limp. That came from [the simulator's leaping clocks](a-machines-real-speed.md#sound-nodes-that-limped-in-the-simulator), so it now demands that none limps with true ones.
- Two new cases of `LimpingTest` made followers busy or slow in the same instant as the leader. The leader could then act 50 ms before their beats told of it, which depends on the history. The followers now change a second earlier.

## One program for all layouts

A second reader, a model, read three of these. `GatedSwitchTest` and `TieredIndexTest` are as strict. `FailuresAtASwitchTest` is weaker for spaces of 0.6.0, and should get its paired tiers back.

| Test | What changed |
|---|---|
| `GatedSwitchTest` | It names the layout that it used to get by default, since it writes traffic past any door. |
| `TieredIndexTest`, `RandomFeedsTest`, `FeedPlacesTest`, `DealerTest`, `OpenRecordsTest` | They name blueprints in place of programs. They keep their old layouts and have new ones too, but the first two no longer check which one the loader would choose. `ArchitectTest` does. |
| `FailuresAtASwitchTest` | Its spaces with doors have a new layout, so its cases no longer run on paired tiers. |
| `MeridianLayoutTest` | It makes each program from the released layout, as a client does, and not from the file's name. |

## Mirrors and HTTP

A second reader found all three sound; see [below](#a-fourth-reader).

| Test | Change | Why |
|---|---|---|
| `OneRegion` | It excuses reads of an open top cell by asking the plan. | It had taken a cell whose shape is not foreign to be of the top. Such shapes are now foreign, so reading a closed one fails too. |
| `OsrmTest` | The invalid value of `stale` is `yes`, where it was `no`. | `no` has become valid. |
| `HalfCloseTest`, the read that has waited | Its clock moves on the connection's thread. | It hung once with TLS. By reading, a request that comes with the handshake starts before its socket joins the thread, and a clock that stands still after that never shows the socket to be quiet. With that gap widened to 20 ms it now passed 40 times. |

## A discard beside a feed

`InOrderTest.aKeyFlowsAgain…` fed tuples from the moment that a discard was called, and let it drop one of them, which might come before its first page. In a new history two did, rightly.
The feed now starts once the first page is in the log, and none of it may be dropped. A second reader found it stricter.

## A fourth reader

This model wrote none of these changes, and judged them by reading.

| Test | Verdict |
|---|---|
| `InOrderTest`, the discard | Stricter. Exactly the 30 old tuples must go, where one fed tuple could go too, and the feed must still have run between the pages. What it leaves out, a tuple that races the first page, has two right outcomes. |
| `HalfCloseTest` | As strict. Only the thread on which the clock moves has changed, and it still demands 408 and an abandoned wait. |
| `OneRegion` | Stricter, as its author says. The excuse is now the plan's, and not that of the code under test. |
| `OsrmTest` | Sound. It still tries an invalid value of that parameter. |
| The outside check's `release-exact` | Sound. A release that timed out may switch once, and no sooner than it began, which a doctored record shows. It can raise a false alarm, if such a release switches after the last answer, but it excuses no wrong one. |
| `MeridianLayoutTest` | As strict, and nearer to what a client does. A blueprint that is misread from a released layout would give other keys or tiers, which it compares. |
| `RandomFeedsTest`, `DealerTest`, `OpenRecordsTest` | Stricter. Every earlier layout is still there, beside new ones, and a delivery at a wrong door is now tried. `DealerTest` takes a level's tier from the product, as it did before. |
| `FeedPlacesTest`, its blueprints | As strict. |

It also gave five weakened tests their strength back. All passed on the product as it was, so no bug had been hidden.

| Test | Now |
|---|---|
| `FailuresAtASwitchTest` | Every case with doors runs on 0.6.0's paired tiers too. |
| `FeedPlacesTest` | The space that stays without tiers is back. |
| `LimpingTest` | A leader and its followers slow down in one instant, and the lead may move once at most in 20 s. |
| `RandomStopsTest` | The lower bound lets a car turn for nothing only at the first junction after a ban, and not anywhere later on its leg. On 300 towns the two bounds then met for 91% of 6,779 tours. Times beside main roads are still unchecked. |
| Tiered random programs | The third of their revisions that may use `all()` draws it three times as often, so it is as common as before `inAnyOrder()`, though in fewer programs. 300 new seeds with the focus `tiers` passed. |

## Wide cells in parts

| Test | Now |
|---|---|
| `WideRepairTest` | Its cells also have 161 or 290 vertices, so that they span several blocks. That changes what each seed draws. Every other seed runs with helpers. |
| `ColumnPatchTest` | Half of its random patches are in the form with repeats. |
## A key is hot only from four samples

`SpaceFiguresTest.aKeyIsNoLongerHotAfterAMinuteWithoutTasks` expected the key of a single task to be hot, which was the dashboard's fault. It now writes 1,000 tasks at that key, and first checks that 2,000 different keys give none.

## A simulated thread's own time

No test's limit, workload or seed changed. `SimProcess` gained `threadNanos`, whose readings do not move the process's clock, and a follower's practice reads only that. Before, practice made that clock leap by seconds, and `BurstsTest.aSlowLaterTierHoldsWritesBack` failed.
`PracticeTest` was rewritten with the mechanism, and `FirstLeadsTest` went with its class.

## The same reader, on the changes since

It read every line that had been changed or removed in a test since the fourth reading, whether listed here or not.

| Test | Verdict |
|---|---|
| `WideRepairTest`, `ColumnPatchTest` | Sound, with the same exact checks on more forms. Each older size or form gets fewer of the draws. |
| `SpaceFiguresTest` | Stricter: cold keys must now stay off the list. |
| `SimProcess.threadNanos` | Sound. `BurstsTest`'s limits and load are as they were, and a real follower's practice does not move its node's clock either. But practice now costs a simulated node no time, so no seed can show it holding a worker up. |
| `PracticeTest`, `FirstLeadsTest` | The first is stricter, and still demands that a follower keeps nothing. The second tested a class that has gone. |
| `AccessTest` | Its restore is now a paused one. The role that it needs is the same. |
| `ProfilesTest` | One case moved to a space with doors, and a new one mends a space without. |
| All others | They only follow new signatures, or add cases. |

## Changed with profiles and the mesh

- The new `OverloadedMeshTest` began with a guessed bound of 1,000 dials, which its author raised to 1,800 after it failed. The mesh made 5,130 before the fix and 1,227 after.
- `scripts/check-routes.py` skips a restriction into a way that nobody can enter.
- An outside script compared profiles at once after overlapping requests. It passes only with a wait of 5 s, since they converge, and the manual promises no more.
- For continuous backup, `LevelGatesTest` allows `Archive`, `ArchitectureTest` has the two new modules, `AccessTest` has the guards' commands and restores with `--paused`, and a fifth of the short seeds run a follower.
- The audit's sample record gained the followed bank and the rows that expire, each from a run of its own. The line that says that such a workload finished was added afterwards.
- `ManualTest` expects the rule of the new example on parts.
- The audit's sample record gained the profiles and the tuples in doubt. Its followed bank was recorded anew, since that workload now has a standby and is protected. `backup-instant` judges as before, and its doctored records are the same.

## Changed with the feed's one home

| Test | Change |
|---|---|
| `SharedTrafficTest`, and two cases of `ProfilesTest` about mends | Deleted with the code that they tested. `SharedFeedTest` replaces them, and waits for no agreement. |
| `ProfilesTest` | A road that the car gains is checked at once, for the car too, and again when the car loses it. A lookup that took its `min_run` from `profile_runs` is now a fresh one, since replies lack that field. |
| `OpenRecordsTest` | A mend's marks are no longer among what a writer may send. |
- `LeadsTest` passes the same cases through `Leads.pays`'s new arguments. `HttpPoolTest` no longer expects an empty body with a failed connection, since that now tells the cause.

## A fifth reader

This model wrote none of these changes. It read the two sections above, and every line that had been changed or removed in a test since the last reading. None needed to be restored.

`OverloadedMeshTest` replaced nothing, so the question was what its raised bound still catches. Each part of the cure was switched off in turn, with the test's seed:

| The mesh | Dials | Under 1,800? |
|---|--:|---|
| Whole, with the seeds 3, 4 and 5 | 1,188, 1,388 and 1,326 | Yes |
| Without the limits on bridges and detours | 2,458 | No |
| Without patience for unneeded links | 1,547 | Yes |
| Without the limit on handshakes | 1,186 | Yes |

So 1,000 was a wrong guess, which the whole cure misses on each seed, and 1,800 catches the main cause. A bound that caught the lost patience would be within the spread of the seeds.
**The other two parts have no test.** No count of dials can guard the limit on handshakes, which only delays them.

| Test | Verdict |
|---|---|
| `SharedFeedTest`, for the tests of mends | Stricter. It has overlaps, late copies and late repeats too, and compares every profile with a model at once, where they waited for agreement. |
| `ProfilesTest` | Stricter, apart from the use of `profile_runs`, which has gone. No test now asks for a profile's `min_run` with `stale=ok`. |
| The outside script's wait of 5 s | It was weaker than what it replaced, and so was the promise. Both are strict again, since a fresh lookup now waits for the car's traffic. |
| `check-routes.py` | Nearly as strict. No route can break a ban on turning into a way that it cannot enter. But the script also skips an `only_` turn into a way that just this vehicle may not use, so it accepts any other exit there. |
| `LevelGatesTest`, `ArchitectureTest` | Sound. `Archive` compares levels only to refuse a later release's files, and the new modules add no cycle. |
| `AccessTest`, `ManualTest`, the seeds with a follower | Stricter: they only add cases. |
| The audit's `backup-instant` and `release-exact` | As strict. The first was only moved into a function. The second gives a release its 120 s for each map, and one map still gets 120. |
| `HttpPoolTest` | As strict on statuses. It no longer expects a failure to have an empty body, since that now gives the reason. |
| `LeadsTest`, `ArchitectTest`, `OpenRecordsTest`, `SimNode`, `HostCluster` | They follow new signatures, add cases, or drop a form that has gone. The old expectations stand. |
- The audit's new workload for profiles allows a release 120 s for each of its three maps, where a lone map has 120 s. That was set before its first run among the other workloads. No older limit changed.

## Changed for 0.8.0

Five readers, all models that had written none of the changes, read the differences. They ran only one script. [The floor](the-floor-at-7.md) names the tests of level 6 that went.

| Test | What changed | Second reader |
|---|---|---|
| `AccessTest.aRevocationNamesASilentService…` | Its services take leases, since those without one were 0.6.0's. | As strict. |
| `StandbyAudit`, and the audit's verdict `standby` | Paused rules are no excuse, and a standby that had a state must not end by itself. | Stricter. Nobody has run the audit's change. |
| `ContinuousBackupTest`, `DamagedIndexTest` | Helpers and the standby's cases moved to other classes. | Unchanged. |
| `LevelGatesTest`, `LevelAudit`, and the tests that moved from levels 6 and 7 to 7 and 8 | `HeldSpace` may compare levels, as `Restore` does. The audit allows eight more rows of 0.7.0's. | Sound. |
| The deleted tests of level 6 | They tested gates that have gone. | Right, but for two. **`KeptFieldsTest` lost the only case** of a rollback that was stored with no answer, which needs a fixture. **No test restores `--paused` in runs at level 7,** or resumes all there; both worked on a real cluster. |
| `HandoversTest.heldTuplesGoBackOnceAfterSuchACut`, `aTakeThatEndsAsUnknownGivesBackWhatItTook` | They expected a late return in its old place, and now the exact order of a new write. | As strict. |
| `SerialReplay`, `SendOrder.sentAgain` | After seed 476 failed: a late return takes the place of a new write in the order of gathering. | As strict. The return is held to its new place. |
| `LateReturnsAcrossDeploysTest.aMergedOneMergesThere` | The tuple now stays listed first, and then merges. | As strict, though one count could be exact. |
| `TuplesInDoubtTest.aWatchSeesAReturnedRow…` | It writes its event one run later. | As strict. |
| `JoinedRowsTest.aConfirmedWriteThatARuleHasMadeUnsoundIsParked` | It retried over a client's later write, which was a bug. A rule now makes that change. | As strict. A new case asserts the opposite of the old step. |
| `RowExpiryTest.aRowThatCannotMoveStaysAndIsNamed` | Status no longer has the error, so it compares the whole line, the statistics and `explain`. | Stricter. |
| `RowExpiryTest.aDeployAsksBeforeItRemovesStoredRows`, `FullSpaceTest`, two known issues' scripts | The simulator's deploys now consent to expiring rows, so the first passes the default itself. The others add an expiry on purpose, and consent. | As strict, but none shows that a full space passes the guard. |
| `Checkers.mayExpire` | The removal of a row that has a time, in a table that some revision lets expire, needs no taker. | **Looser than it need be.** It should excuse only a row that was due. |
| `Checkers.nothingIsLost` | After seed 1 failed: a row that may have expired no longer uses up the removal by key that accounts for another row. | Sound, but it passes a little more, since the trace cannot tell the two rows apart. |
| `RandomProgram`, `RivalCopiersTest` | Both make further draws, so seeds tell other stories. | No assertion changed. |
| `ProfilesTest.aRoadThatNoProfileHasLoses…` | A node moves 420 m and not 1,049 m, which now makes another road, as it always did for the car. | As strict. |
| `ProfilesTest.aRowWaitsUntil…`, `SharedFeedTest.race` | A release now moves side roads itself, so the first kills its loader at the switch, and the second races there. | As strict, but **the second covers less:** its random steps no longer meet an unsettled switch. |
| `FeedsFixtureTest.aCarTurnsRoundAtAClosureOnAMapOfAnyRelease` | The mark `LacksTurnarounds` now stays for the map of 0.5.0, and status must name it. | Stricter. |
| `PushedChangesTest` | Its list of reads leaves out the pins of anchors, and releases of pins. | As strict for fetches and changes. It no longer bounds the number of pins. |
| `lagging-region-refuses-stale` | Its old case raced, so its pause grew from 15 posts to 60. | **Not as strict:** it hid that a pause of 3 s is enough after a quiet spell. It now has that reader's case. No script holds the short pause that passes. |
| `cache-leaves-out-segments` | The script of the mended bug became a case of `MapsHeapTest`. | **Weaker:** it bounds the count's growth, and no longer compares it with the live heap. |
| `FullNodeTest.knownIssueASmallNodeRefuses…` | It wanted the word "leader" in a refusal whose words depend on the moment. It now asserts that the partition has no leader. | As strict. |
| `overflow-breaks-class` | The script of the mended bug became `JdkInitializersTest`. | Stricter in its calls, but it runs no node. |
| `drain-loses-partition-zero` | It gave no verdict when its write's idempotency key had its home on a lost partition, so it sends none. | Not yet read. |
| `GtfsFeedTest.aFaultIsNamedWithItsFileAndLine` | Its two cases with bad times moved to a test in which one such trip is a warning, and two refuse the feed. | As strict. Bearing one bad trip is a choice, and not in the specification. |
| `JourneyCheck`, `Vehicles`, `RandomJourneysTest` | In the model, a forbidding rule no longer binds a first or last walk, riders can stay seated past a closed door, and a duplicate lacks its original's rules. There are four more towns, and the first eight are unchanged. | As strict, but for the check of legs, which excused a closed door on any trip with a sequel. It now wants the ride beside it to be that sequel. |
| `TransitTest.reportsMayEndADelay…` | It is now `reportsMayLackData…`. `NO_DATA` keeps a delay, and an early bus leaves the stop before earlier, so two expected times changed. | As strict. |
| `Vehicles`, with `ReportForms` | It restates the same truths in random forms. A vehicle that makes a hop in under half its planned time now states both ends, since the old sparse form fails under the new rule. | **Not as strict.** The sparse form is valid. It should stay, with the rule of half a hop in the expected times. |
| `PausesOnlyDelayTest` | One of its programs has a third flag, which the earlier case leaves off. | Not yet read. |

## A sixth reader

This model wrote none of the changes. It read every line of a test, checker or excuse that had changed since "Record the scripts and fresh seeds after the fixes", and each deleted script beside its successor. It ran only the tests that it changed itself.

| Test | What changed | Verdict |
|---|---|---|
| Six tests that bound an entry's size | They measure its plain length. | As strict. The compressed length would have excused an entry that is too large. |
| `StorageFuzzTest`, `LevelAudit`, `ExpiringHolds`, `BusyLeadsTest`, `DatedStatesTest`, `PausesOnlyDelayTest`, `MapPageTest` | More forms, paces and cases. The old expectations stand. | Stricter. |
| `MirrorsAcrossUpgradesTest`, and the known issues that became ordinary tests | They expect the mended result. | As strict. |
| `ArchitectTest` | One row has the new layout of a wide space. | As strict: it is still exact. |
| `IdleBeatsTest` | Its links run at level 8, where they fall quiet. | **Slightly weaker:** a silent peer was no longer tried before finalize. That case is back. |
| `JoinedRowsTest` | Its writes wait behind a program whose rules change no row, since the others now wait for their run. | Sound, with the same assertions. But nothing held a write behind a paused rule any more, as the deleted script did. `OlderWritersTest` now does. |
| `RoadsByPlaceTest`, `RoadModel` | A row for a road between two maps is accepted, and is never repeated under a key. | Stricter on the truck at the switch. **The missing repeats hide a bug,** which a `knownIssue…` case asserts. |
| `Vehicles` | A late vehicle delays its next trips. | As strict. The rule is the manual's. |
| `LiveReportsTest` | It empties its feed by a dataset without a timestamp. | Sound, since an older dataset is now rejected. |
| The audit's `diary` | Its last restore asks for a second after the last point, and not for now. | Stricter, since that instant bounds what the copy may hold. Nobody has run it. |
| `lagging-region-refuses-stale` | The mended case became its control, and the pause of the other grew. | Sound. `MirrorRecoveryTest` has the mended case too. |
| All others | They follow new signatures, or add cases. | Unchanged. |

Eighteen scripts of mended bugs went, and each has an ordinary test. Four of those show less than their scripts did.

| Script | What its test leaves out |
|---|---|
| `refused-write-stops-kafka-in` | It showed only that a batch refuses the record. The mishap `forbidden_record` now has the connector set it aside and go on. |
| `shorter-expiry-stops-space` | It bounds the bytes that the deploy reads, and not the time without writes. |
| `copied-table-parks-task` | It checks the rewritten code's shape, and not a task's time. |
| `dropped-token-promotes-standby` | It shuts the token out of a restore that fails, and starts no standby. |

It then went back to what the readers before it had called weaker.

| Test | Now |
|---|---|
| `Vehicles`' sparse reports | They are back wherever the stated times leave each hop its half, and the model works out the other times. **That found [a bug](bugs/stay-shortens-hop.md) at once.** Where they leave less, the manual promises no times, and the report still states all. |
| `SharedFeedTest` | A second test kills each of the car's loaders at its switch, so the random steps meet an unsettled one again. |
| `MapsHeapTest` | It has the script's million edges, and its comparison with the live heap. |
| `KeptFieldsTest`'s deleted case | `UnansweredRollbackTest` has it, at both levels. It needs no fixture, since the simulator can store a rollback without an answer. |
| `restore --paused` at level 7 | `PausesOnlyDelayTest` holds 40 random programs to what the manual promises there. Its first try demanded level 8's promise, and failed, as the manual says it would. |
| `Checkers.mayExpire` | Unchanged. The trace has only logical times, and every random row that has a time is due before the end, so a test for that would excuse just as much. Rows without a time get no excuse, and `ExpiringHolds` catches an early expiry. |

It read once more, up to "Record 1,000 nodes beside 0.7.0, and today's figures on many machines". `OlderWritersTest` and `PausesOnlyDelayTest` had only gained cases, and the simulator a limit on uplinks that is off unless a test sets it.
Nobody else has read its own changes to `ReportForms` and `MapsHeapTest`, whose bounds on the count follow the larger map.

## An instant in a slow first upload

`tools/backup/run.py` restores the instant at which its followers had first caught up. On a loaded machine the first upload to S3 took 5 s, so that instant lay in a real gap, which [`restore` now refuses](bugs/restore-at-gives-state-before-gap.md).
The test had relied on the old, silent answer. A first replacement fell back on the state that the refusal named. A second reader, a model, found that it could hide a false refusal.
As that reader advised, the test now takes an instant at which both followers' lag is under 1.5 s, and the restore must succeed, with the same checks.
