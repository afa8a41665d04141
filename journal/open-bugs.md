# Open bugs and untried leads

The README's [known issues](../README.md#known-issues) say what a user sees. This has what it takes to mend them. All were found by models that had not
written the code. Nobody has tried to mend them, except where it says so.

## Brought by fixes since 0.3.0

| Script | Cause, and an idea |
|---|---|
| `keyed-leases-stop-full-queue` | `RoomCheck.isLittle` counts stored replies with the leases. Replies stay ten minutes, so a long drain reaches the ceiling. |
| `overflow-locks-out-inputs` | Overflowed tasks wait for blocked ones, those for a row, and its write for the overflowed tasks (`Fences`). In runs, `Engine.hasNoRoomForTasks` keeps the run open. Refuse the triggers, not the rows. |
| `keyed-write-needs-lost-partition` | [A keyed call asks the partition that remembers its key](bugs/known-W2.md). That mends a wrong answer, but breaks the promise that healthy partitions go on. Both must hold. |
| `takeany-pages-crawl` | `Misses` ends an attempt at the first partly lent key. After a few rounds it should ask for all of the task's partial keys. |
| `retry-all-leaves-key-jammed` | `ParkedPage` skips an arrival that parks between two pages. The last page should take in those that are parked only for standing behind another. |
| `streams-five-times-slower` | `Stoppable.checked` puts a `peek` behind every `range`, and `Checks.mayAllocate` a check before nearly every call into the JDK. |

## Also in 0.3.0

| Script | Cause, and an idea |
|---|---|
| `query-hot-key` | `Reads.fetch` gives a whole key. It should page inside one, and the query be charged for each page. |
| `new-merge-kills-nodes` | `Regrouping` copies a whole bag in one step, uncharged. |
| `takes-wedge-full-disk` | A keyed take stores its reply, so it frees nothing, yet it may use the disk's reserve. |
| `take-waits-on-stale-hint` | `Hints` hands out a cached hint of any age. [The take now stays with it](bugs/waiting-take-gives-up-early.md) for its whole wait, where 0.3.0 failed after its timeout. |
| `unloadable-program-stops-http` | Only a deploy with a hold is tried on the nodes, and a node's HTTP side loads the newest revision, not the running one. |
| `full-space-in-runs` | Takes wait for the stalled run, and must. The error should name a way out that works. |
| `rollback-from-tiers`, `lease-refused-after-tiers` | A program without tiers should enter only once no run is open that began apart. `Changes.output` could then allow any tier. |
| `page-expires-in-restart` | Pins are not saved. A replica would have to keep the checkpoint before a pinned version. |
| `new-timer-counts-from-deploy` | Only timed bags note arrivals. Sparse marks of row number and clock would do. |
| `overflow-breaks-class` | [Mended in part](bugs/overflow-breaks-class.md). Two readings found no safe fix for the rest. |

## Leads, from reading

| Part | Suspicion |
|---|---|
| Takes | A handover's 3 s include its own commit. A take that is younger than a deploy's pause holds the old program's keys. In runs, a second take passes an `inOrder()` tuple that goes back. A tuple over an eighth of a small heap can be taken but not returned. A record that refuses over 50,000 tuples gets `INVALID`. |
| Repeats | After a stricter constructor, repeats of `complete` and of `write --once` from standard input are refused. A keyed take whose reply was lost may be forgotten early. |
| After an accepted loss | Placement epochs do not leap. A returning node with a higher control epoch may refuse the new map. `scale` deletes the folder of a listed node that the map lacks. |
| Deploys | Losing partition 0 in a drain stops tasks. Call-offs double without bound. A failed load of the running revision is never retried. `ControlMachine.restore` discards jars before the new image is whole. |
| Engine | A take whose test refuses over 40 MiB of a remote bag is parked. `Batch.step` can run 64 long tasks without reading the clock. Mass expiry of leases is one batch. Beside slow tasks, a count took 14 to 26 s against 10. |
| Memory | Sparse pages and 3,000 partitions are hardly charged. One space's waiting tasks may overflow another's rule. Long JDK calls such as `modPow` cannot be stopped. A query that runs again is charged twice. |
| Programs | `HashOrders` misses `new HashMap<>(enumKeyedMap)`. The order of initializers misses anonymous classes. Rules of earlier releases that emit half a surrogate pair park. |
| Meridian | Of two overlapping releases without a file, the later may be refused. A service's late deploy may undo `--tiers`. Two services can count on the same room. `GrowthBudget.judge` may always refuse a slow request. A trip from a zone's mouth crosses the zone. Two stray quotes can hide a CSV line with malformed ids. |
| Clients | `Watches.longPoll` would spin on a refusal that came at once. |

## Tests that a second reader found weaker

| Test | What it lost |
|---|---|
| `GreedyReadersTest` | It does not check the events that come before an expiry. |
| `Snapshots.agreed` | It blanks the revision of every page. |
| `BusyFixtureTest` | Nothing asserts that its backup met the churn. |
| `Overwrites` | It drops the check of freshness for a value that returned late. |
| `RoomTest` | It lacks the repeat with doors, and `EdgeBudgetTest`'s flood of drafts. |
| `LeasesTest` | It covers a completion that waits through a hold, and no longer a plain drain. |
| `OverloadTest` | [Slightly, with reason](tests-that-pass-every-time.md#two-tests-that-leaned-on-one-history). |

Not yet read by anyone else: `LateReturns`, and the changes to `AcceptedLossTest`, `OldBytesTest`, `ProgramsTest`, `CsvTest` and `ControlMachineTest`.
Nor has anyone but their authors tried the fixes from 9b8e76f7 on.
