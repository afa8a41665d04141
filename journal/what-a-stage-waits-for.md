# What a stage waits for

## The problem

With [tiers](runs-in-tiers.md), freshness was still 1.3 to 3 s at the p99 on 4 to 64 machines, though little was saturated. So every step of every
partition was traced, on 16 machines at 200,000 updates a second. A run had five stages in three tiers, which took 530 ms in all.
The busiest partition of each stage worked for 225 ms in all. A commit took 6 ms at the median and 42 at the p99, and a stage waits for the slowest of many.

| On the path from an acknowledged write to a view | Before | The least | Now |
|---|---|---|---|
| To cut the run | a commit, behind partition 0's entries and tasks | nothing: the write is not waiting for it, but joining | a commit, with no task in it |
| To open a stage | partition 0's entries in flight, and a hop | a hop | a hop |
| To start its work | a free place among the partition's two entries in flight | nothing | nothing |
| To end it | a commit, a hop for the chunks, a commit at their receivers, a hop for the reports | a commit and a hop | a commit and a hop |
| To hand a run to the next tier | a commit at the coordinator, and that tier's reports of its last end | nothing | nothing |
| To publish | a commit at the coordinator, a hop, a commit at each partition, the push | a commit, a hop, the push | the same |
| **Five stages in three tiers** | **about 18 commits and 17 hops** | **6 and 12** | **7 and 12** |

A commit is itself two hops and a sync. One for each stage is the least that promises 1 and 2 allow, unless a receiver can undo work: a chunk that leaves before its commit may
be replaced by another of the same number. The last is what keeps an announced run ended through a failover.

| In one run, 64 partitions | Before | After the first change below |
|---|--:|--:|
| entries, those for clients' writes included | 1,381 | 641 to 756 |
| chunks | 1,991 | 1,390 to 1,434 |
| acknowledgements | 1,258 | 766 to 855 |
| reports | 618 | 140 |
| probes | 143 | 130 |

## Senders say who is owed what

A chunk for a later stage or tier used to be logged by its receiver, which then reported that it was quiet again. Each of them cost an entry, a report and an
acknowledgement, and the stage ended only after the last. Now its sender *defers* it, and reports a *due*: the channel and its count. The next opening tells each
partition its dues, and it takes those chunks in with the batch that runs their tasks. Most of their tuples are never stored there.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who knows that a chunk can wait? | The sender, which computes each tuple's stage. The type must have no merge, and no rule may wait for it. | The receiver, accepting without a commit. That takes a hop more, and a report for each chunk. |
| What is owed? | A count for each channel, which the receiver compares with the position that it stores anyway. | A count or a hash for each receiver. It would have to store which stage each chunk was sent in. |
| Where does a chunk wait? | In the receiver's memory, until the opening, a poke, or half a channel's window. | Only there: a full channel would keep its sender's stage from ending. |
| What does a new coordinator do? | It asks every partition anew, under a numbered question, and opens from the answers. | Logging dues, which puts the commit back. Using the reports at hand, which may be of any age. |

The price is that a partition may not start a stage that it hears of from a chunk. It asks for the opening, which costs two hops, once in each later stage.

## Figures

Sixteen nodes on virtual machines of 2 cores, one service on 8 and the driver on 4, with TLS; 12.6 million edges in 64 partitions; `meridian bench --lookups 200`.
Every checked answer was exact, about a dozen in each run. The first change was measured against its parent on the same machines, each on a new cluster, with 25 s in a cell.

| Freshness p50 / p99, ms | Before | With dues (ac6c43b7) |
|---|---|---|
| 100,000 a second, first | 684 / 1,172 | 528 / 885 |
| 200,000, four times | 991 / 2,007; 741 / 979; 795 / 1,065; 811 / 2,228 | 602 / 1,114; 598 / 2,146; 549 / 746; 696 / 1,163 |
| 200,000 for 80 s | not run | 553 / 963 |
| 40,000 | 336 / 473; 383 / 494; 377 / 791 | 257 / 424; 226 / 410 |

That commit also let openings pass partition 0's entries, and made busy partitions silent; those have no figures of their own. One of the p99s of 2 s came with two nodes that
fell silent for 0.7 s, and the others were not explained.

The later changes are smaller than these machines' drift. So they were switched every 5 s within one run, on other machines of the same kind. Each cell is the mean of
12 to 15 seconds' p50, with a standard error of about 10 ms. Each row adds to the one above.

| | 200,000 a second | 40,000 |
|---|--:|--:|
| dues alone | 516 | 257 |
| later tiers and the coordinator go first on the workers | 492 | 237 |
| owed chunks are acknowledged twice a second | 465 | 242 |
| a tier is opened before the coordinator has logged that | 461 | 256 |
| a run is pushed before its end is logged | **448** | **223** |
| and the workers at nice 10 (not kept) | 512 | 264 |

The whole run at 200,000, with all six settings in it, had a p99 of 696 ms over 150 s. A second such run was noisier, with 1,032 and errors of 20 to 30 ms. There the p50 was 585 with everything,
636 without the early opening, 588 with every end told at once, and 541 with a quarter to spare between cuts. So only the simulator shows a clear gain from the first two of those.

The simulator has no drift. There a hop takes 3 ms, a sync 7 and a step 3, and tasks take no time. This is a tree of five levels in three tiers, on 16 nodes and 64 partitions, until the run is announced.

| | A lone write, ms | 5,000 a second: p50, ms | Entries; probes and reports; posts on channels, in a run |
|---|--:|--:|---|
| before | 272 | 452 | 457; 405; 723 |
| dues | 212 | 237 | 267; 300; 543 |
| early opening, fewer acknowledgements, no stage entered without work | 186 | 199 | 264; 301; 366 |
| a tier hears of its end only when it must | 187 | 204 | 228; 217; 359 |

Without tiers the lone write went from 288 to 208 ms, and the load from 499 to 305.

## Publishing without a closing wave

A run's *manifest* is smaller than a list of log indexes. The probe that ends a run names the term whose report was counted. A leader of that term or a later one has all of the
run, and pushes it at once; a deposed one waits for a commit that never comes. The manifest is not logged, since a new coordinator's question gives terms that are as good.

Under load an earlier tier is not told of a run's end at all: the next run's opening closes it, in the same entry. It is told once the run reaches the last tier.
**The last tier still logs each end,** though nothing but a read of a missing row waits for that. Without the entry, every read would have to carry an index.

## An idle partition still logs each run

This was not built. In the trace 21 of the 22 partitions of later tiers got chunks in at least 99% of the runs, so it could have saved 2 entries of 641.
It would pay only in a large and mostly idle space: a lone write among 64 partitions costs 133 entries, 44 of them in later tiers.

| Way | Trouble |
|---|---|
| Tell the partition, and let it answer without logging | A deposed leader would answer for a successor that has acknowledged writes. Confirming the leader costs the packets of an entry. |
| Let it log that it sleeps, and hold writes until a run wakes it | An acknowledgement would wait for a run, and for ever behind a paused rule. |
| Book each write's run with the coordinator | Sound. It adds a round trip and a commit to those writes, refuses them while partition 0 lacks its majority, and makes every read and mirror carry a manifest. |

## Wrong guesses

- **More runs are not fresher runs.** When tier 0 no longer waited for its partitions to log an end, runs came a fifth more often, queued at the next tier, and the simulator's p50 rose from 199
  to 232 ms. Predicting each run's way through the tiers (372805e5) gave 212, or 207 with an eighth to spare. The old rule with a quarter to spare gives 204, and stayed.
- **The coordinator first went by its own committed report,** as by any other's. Stages that only partition 0 works in then waited for a commit each, and a lone write went from 114 to 161 ms.
- **Every message used to carry its receiver into the sender's stage.** With openings, each such receiver had to ask for one. Entering only the stages that bring work took two runs
  on 100 simulated nodes from about 450 ms to 320.
- **Lowering the workers' priority** was to shorten commits on 2 cores, and cost 14 to 18%.

## What remains

These are means for the last partition to report in each stage, in ms, with dues alone at 200,000 a second.

| Stage | Until it hears | Working | Waiting for a worker | Its commit and report |
|---|--:|--:|--:|--:|
| tier 0 | 15 | 55 | 32 | 23 |
| tier 1, first | 17 | 18 | 15 | 45 |
| tier 1, second | 19 | 12 | 3 | 24 |
| tier 2, first | 10 | 9 | 2 | 25 |
| tier 2, second | 14 | 9 | 2 | 19 |

So the slowest commit of each stage is now the largest part, and on these machines most of it and of the first column is a wait for a processor. Running a stage on uncommitted chunks would not
remove it, since the receiver's entry would still have to wait for the sender's.

## What breaks simpler protocols, and its test

| Idea | Counter-example | Test |
|---|---|---|
| Overlap runs in one partition, merge them, or admit the whole inbox | No state is any one run. | `TieredSpaceTest.everyRunThatIsRead…`, `OverlappingRunsTest.aWriteToALaterTier…` |
| Serve a take at the next opening | An acknowledged write is still in an earlier tier. | `TieredSpaceTest.aTakeInTheLastTier…` |
| Skip a silent partition | It had acknowledged a write for that run. | `OverlappingRunsTest.noRunEndsWithout…` |
| Accept chunks only in their stage or run | A full channel stops the stage before. | `DeferredChunksTest.aStageMayDeferMore…` |
| Open without counts | The opening overtakes a chunk. | `DeferredChunksTest.anOpeningThatOvertakes…`, with the bug planted too |
| Keep dues only at the coordinator | Its successor opens without them. | `DeferredChunksTest.whatIsOwedOutlives…`, `InRunsTest.aStageThatADeposed…` |
| Ignore chunks within a tier | One arrives after its stage. | `StagesInTiersTest` |
| Finish open runs before a revision | Resuming a paused rule is a revision. | `TiersTest.aRulePausedInALaterTier…` |
| Back up whole inboxes | They hold a tuple and its outputs. | `PublishingTest.aBackupHas…` |
| Serve a run that the replica has not closed | A lagging follower looks untouched. | `PushedChangesTest.aReadOfAVersion…` |
| Let any leader push a run that has ended | A deposed one lacks its last tasks. | `PublishingTest.aRunIsPushed…` |
| Send `Forget` without reporting again | The balances never cancel. | `OverlappingRunsTest.aNewLeaderThatCancels…` |
| Send before the commit | A successor reuses the chunk's number. | `PlantedBugsTest.sendingAChunkBefore…` |
| Open a tier early and keep no memory of it | A new revision gives the tier before more to do in that run. | `TiersTest.aTierThatTheNextHasOvertaken…`, `OverlappingRunsTest.aProbeFromBefore…` and `.aRunGoesOnThough…` |

The others need what was not built. Stamping before booking, bookings kept in memory, used late or reused, and booking a timer when it is due all need bookings. Sending a row through any door, or
retrying at another, needs doors. Announcing a manifest before it is logged harms only partitions that then drop their reports, and these make a new one whenever asked. No clock cuts a run.

## What the simulator sees

The tally workload gained a stage that must gather all of a run's stubs at once, and a third of the random programs now give every rule a stage. With openings that name
nothing, 21 of the first 102 seeds fail. At c7af6b94, 27,000 seeds passed, and 9,000 more with two children to a parent, so that dues go through relays.

**It does not see the three guards against deposed leaders:** the term in the manifest, ignoring a probe from before a pause, and ending an overtaken tier. Each was removed in turn,
and 3,000 seeds passed. A script in the table above fails for each.

One seed in 900 said that replicas differed. The checker had counted one as current while it was reading an image.
