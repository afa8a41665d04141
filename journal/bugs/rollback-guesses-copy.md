# A rolled-back copy or swap left newer fields with the wrong record

**How it showed.** A task overwrote Bob's row with a copy of Ann's in which every value was recomputed, and the row kept Bob's stamp. Reversing a list of look-alikes left their stamps behind. A transfer was parked if its numbers happened to meet.

**Cause.** `RollbackGuard` and `Merges` told a copy from an update by comparing values. Both can write the same bytes, so every such test errs both ways.

| Option | Verdict |
|---|---|
| Park every task that sees two such records | Exact, but it stops a bank's transfers, with no way on. |
| Ask whenever a rule can see two, with or without data | Needs no scan and no format, but asks in the commonest rollback, just after a deploy. |
| Ask if there is data, and store nothing | Our first plan. A client with the newer record can write data after the rollback, and the swap would then misplace what 0.6.0 had parked. |
| Ask if there is data, and park later if nobody was asked | Chosen. |

**Fix.** `Mixing` counts, from the declared inputs and types, how many records of a name a rule or merge can see. `Deployer` looks for their data as it does for hidden types, and refuses without `--keep-fields`.
The layout stores the answer, or that nobody was asked. A space with neither [still goes by the values](old-rollback-passes-for-consent.md).

**Cost.** A rollback that could mix records takes a scan of their types, and a hold. The count cannot see what a rule emits, so it also asks about a rule that only consumes a list of them.

**Tests.** `KeptFieldsTest`. `RolledBackTasksTest` runs its 4,500 seeds both ways, and its two known issues are now parked.
