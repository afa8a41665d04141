# Reading 0.3.0's features against each other

## The problem

Each [earlier reading](reading-the-fixes.md) had found faults, so none could be the last. A model that had written none of the code
read it again, each time along another cut, and reproduced what it suspected before fixing it. It did not read Raft, the store's pages,
the checks on a program's code, or Meridian's searches.

## The readings

| Cut | Covered | Found |
|---|---|---|
| 1. By new feature | Tiers, joint runs, pushes, patches, order at a key, leases, timers, restore, releases and regions, each against takes, keys, watches, pause, deploy, rollback, drop and backup | The first three below |
| 2. By who runs a program's code, and when | Back-pressure, crowds, rounds and loans; snapshots and their readers; the control group's changes | The fourth |
| 3. By where a value changes form | JSON, the codec and the new field types, against added fields, keys and matches | No fault; the changelog promised too much of JSON that skips a field |
| 4. What had been written meanwhile | Tunnels, lent rows and directories of regions, wide cells, releases without a file | The fifth |
| 5. The same, later | Deferred chunks, against takes, leases, timers, pause, deploy, backup and quotas | Nothing |
| 6. By what a leader keeps only in memory | The features of the first cut, against failover, restart and moves | Nothing |

Those two went over code that the first four had already shown, and ran no new experiment. They are weak evidence.

A seventh reading, by another model, took all that had changed in the runtime and Meridian from 75eae042 to ee15a9cb, line by line. It followed deferred chunks
through pauses, tiers and takes; an open entry through a change of program; a mirror's digests through eviction and late fetches; silent takers through back-pressure;
and a request that is saved before it is judged through each error. It found no fault, and ran no experiment either.

## The faults

| Features | Fault | Test |
|---|---|---|
| Joint runs, a new revision or a restart | A partition that had yet to load the program reported that it wanted no joint run, and the run was made apart. In a release, Meridian's cells would then not have handed their traffic over. | `TiersAcrossRevisionsTest` |
| Tiers, a changed key | A snapshot's export leaves out the chunks that wait for a later tier, and the check under the hold left out whatever that snapshot had. So nobody judged them. | `TiersAcrossRevisionsTest` |
| Order at a key, restore | A backup listed each type by itself, so a copy fired all of one type's triggers first. The manual admitted it. | `RestoredOrderTest`, and `CopyAudit` in the storms |
| Snapshots, a changed merge | A replica folded a version's late tuples in with the newest program that it had, so a read showed a tuple that never existed. Using the version's own program was half a fix: a leader that takes over in mid-deploy drains with the newer. That one version is now refused, and its readers take the next. | `MergesAcrossUpgradesTest` |
| A release without a file, closures | An added edge that was closed was left out, and `open` then did nothing. | `ReleaseTest` |

The first was out of the storms' reach, and its first script passed: simulated programs loaded as fast as a task runs, so every node had
a revision before the space had drained for it. A node that is short of processor now loads late.

## Order through a restore

| Option | Verdict |
|---|---|
| Keep the rows' numbers | They are unique only in their partition. Leases and lanes rely on that, and a restore joins partitions. |
| Number them again when all are in | One more pass, in one entry, over a space that may fill its nodes. |
| **Export all types together, by key and row** | Chosen. The restore already keeps the file's order, and the format stays. Types that share keys cost a descent of the tree at each change of type; we did not measure that. |

## Still open

Half a surrogate pair in a Java string is stored as `?`, as the JDK encodes it. Refusing it would park the tasks of deployed programs that cut text to a length.

## Wrong guesses

- That pings for takes had slowed `LostMachineTest`. One more sync had only drawn other random numbers, and a quarter of all seeds failed without it.
- That a new link's first beat was what its runs waited for. Making it overdue sooner did not change the slowest run.
