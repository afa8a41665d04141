# A rollback to 0.4.0's rules reopened closed roads

**How we knew.** `FeedsTest` failed once: right after a rollback to 0.4.0's rules, a speed with a `ttl` was accepted.
The first guess was that a service had deployed its rules again. That was wrong. With the client's loading of a program delayed by
500 ms, the test failed in the same way, and the space's history ended with the rollback. The service remembers for each revision that
its rules run, and takes the revision from the last program that it has loaded. Any service that hears late of a rollback has that gap.

**The larger fault.** Meridian's released types gain no field, so new meanings live in old fields: closures in `Weights.stated`, shifts in
`Edit.Retimed`, stamps and packed rows in `Edit.Traffic`. A rollback checks only layouts and keys, and so saw nothing wrong.
On a real node we closed three edges, rolled back, and sent one more row for each:

| Row | Right | After the rollback | After a further `load --replace` |
|---|---|---|---|
| a speed | closed | 8,006 | closed |
| `open`, over a weight of 777 | 777 | 100 | 100 |
| a weight of 55 | 55 | 55 | closed |

| Option | Verdict |
|---|---|
| The service uses the newest revision that it has heard of | That steadies the test, whose service shares its client, and mends nothing else. |
| Write only what 0.4.0's rules read | It gives up closures in place, shifts and packing, and speeds would still never end. |
| Services deploy their rules again after a rollback | The old rules run meanwhile, and the operator is overruled in silence. |
| The program says that there is no way back | Chosen. |

`Rules.dataVersion` is a number that no deploy or rollback may lower. Any program that changes a field's unit or meaning needs the same.
Meridian's new rules come only after `cluster finalize`, from which only a backup leads back anyway.

At first only a deploy compared the numbers. When an accepted loss took the control group back to before a deploy, the space went back to the earlier program by itself, as `LostLayoutsTest` showed.
A partition now refuses that step, and says that the space needs a deploy. It stores the number, so this also holds if the lost program does not load.
An operator's own deploy over a program that no longer loads is still not checked.
