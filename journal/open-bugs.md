# Open bugs and untried leads

The README's [known issues](../README.md#known-issues) say what a user sees. This has what it takes to mend them. All were found by models that had not
written the code, or by a fix's author in what it left. [The caveats](caveats.md) and [the stalls around faults](stalls-around-faults.md) have their own lists.

## With a script

| Script | Cause, and an idea |
|---|---|
| `added-detour-opens-zone` | [A car's phase is kept only within its area](phases-by-area.md). An exact fix needs copies for every other network; it was reasoned out and not built. |
| `regrouping-waits-for-room` | A deploy checks the room for a new merge's errors, but reserves none. |
| `full-follower-stops-writes` | A leader obeys its smallest follower's allowance. The follower would have to refuse entries, and count as behind. Not tried. |
| `unreadable-file-stops-start` | [A fix was undone](bugs/unreadable-file-stops-start.md), since it could delete a last copy. |
| `repeat-after-ten-deploys` | [Mended in part](bugs/repeat-after-ten-deploys.md). The control group keeps ten programs, whatever their age. |
| `overflow-breaks-class` | [Mended in part](bugs/overflow-breaks-class.md). A probe of the stack works, but is too slow. |
| `rollback-from-tiers`, `lease-refused-after-tiers` | [A fix was undone](bugs/carried-task-loses-its-place.md), since a task that was carried to a joint run lost its place at its key. |
| `watch-ends-below-48-mib` | `PartitionLimits.watchBytes` is a 32nd of the heap, whatever room the readers have. Not tried. |
| `page-expires-in-restart` | [A fix was undone](bugs/page-expires-in-restart.md), since it filled disks. |

## Without one

| Bug | Cause, and an idea |
|---|---|
| A late return brings back a removed row | [The partition must guess](handing-over.md) whether a silent taker has its tuple. That does not show that a removal made meanwhile must be undone. |
| A keyed write applies twice | A first attempt's copy may land after the repeat has looked for it. And a use that 0.3.0 stored names no program, so [no letter replaces it](bugs/repeat-twice-home-keeps-void-use.md). |
| A slow HTTP taker holds up snapshots | It was seen for 80 s. [The fix's entry](bugs/slow-reply-returns-late.md) names a way that was not built. Slow takes that keep overlapping may also still meet [doubling drains](bugs/slow-reader-and-deploy-stop-rules.md). |
| Partition 0 is lost in a drain | [The others cannot know whether it has switched](bugs/call-offs-double.md). |

## Where the manual promises less than 0.3.0's, with no proof that it must

- A trigger that waits for several keys may be passed on a node without room to index them.
- A take gives up after 50,000 matches that its record refuses.
- A deploy that adds a rule is refused if its tasks would not fit, even if the rule would consume the tuples.
- A timer that a deploy adds may be late by a fiftieth of the tuple's age. A restore resets that age.
- In runs, a keyed call waits for its key's home.
- Above 80 nodes, a detour takes up to 20 s.
- Meridian refuses origins and added edges by an estimate of up to five times their size.

## Leads, from reading

| Part | Suspicion |
|---|---|
| Takes | Of 838 takes whose client closed TLS just after asking, 6 lost their tuple; the reply was probably on its way. |
| Repeats | A repeated `complete` says `EXPIRED` if a constructor changed its outputs. A keyed removal's repeat may get 400 after a change of its key function. |
| Runs | A partition that cannot hear partition 0 for 1 s may let tasks see a write without an earlier one. |
| Members | After an accepted loss, a last replica may wait for nodes that `cluster remove` cannot name. An old copy of a lone node without `--join` may lead if its peers' dials hang. A repair from a dead source may overfill its target by stale sizes. `full` is often answered as `outcome_unknown`. |
| Memory | Restores, followers' images and failovers near the quota were not tried after the pages' charges changed. Very many tiny spaces. Long JDK calls such as `modPow` cannot be stopped. |
| Engine | "Retry all" lasts as long as a feed outruns its pages. Dozing tasks were not tried with stages or tiers. A large key's `View` cannot be read after its query returns. |
| Programs | An enum's own `hashCode` behind `Object` escapes `deploy`. A merge that tests for null may keep a loser's added field in a tie. A command cannot name text that holds U+FFFD. |
| Meridian | As cell numbers [go round](bugs/rerun-release-deleted-at-wrap.md), an overtaken loader that still runs may write into the winner's cells or delete them: deletion does not check whose a cell is. That would be a loss, so try it first. Two services can count on the same room. A release can pass its 90% on small heaps. A loader that is frozen through a later release may still set the replicas, or leave four batches. A CSV line with no valid id passes as part of a note. `stale=ok` waits for rows whose version no live replica has. A part made only of one-way roads and zones may cut off trips. |

## Tests

| Test | What a second reader found loose |
|---|---|
| `OverloadTest` | [Slightly, with reason](tests-that-pass-every-time.md#two-tests-that-leaned-on-one-history). |
| `LostMachineTest` | Its seeds all have quick links. Its bound over a calm run should also meet slow ones. |
| `MergesAcrossUpgradesTest` | Nothing asserts that some read saw the middle of a deploy. |
| The simulator's excuses | Any error with " tier" in it, `Supplied.mayPark`, and an `EXPIRED` that comes too soon. |

Not yet read by anyone else: `AcceptedLossTest.remove`, the audit's `checks/quitters.py`, `Raft.fence` and `Raft.isOutlivedBy`.

Nobody but their authors has tried these on real processes: the fixes of bridges, of moves that an accepted loss forgot, of the ballast, of Meridian's waiting lookups, CSV and nested zones, of pages' charges and trial merges,
of keys' letters and leases' ids, of drains behind slow takes, and those of cell numbers and of zones in a new space.
