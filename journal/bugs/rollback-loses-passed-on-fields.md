# A rolled-back rule erased the fields of a record that it passed on

`Charge` gained `tip`, a charge with a tip of 7 was leased, and the program was rolled back. The lease was then given back, and the `give up` rule stored a `Failed` whose charge had a tip of 0. Nothing was parked.
Every rule that moves a record from one type to another did the same, and holding one record in several types is the reason why [nested records grow](../nested-records-grow.md).

The guard compared only tuples of one type. That was enough while a record which could grow could lie in no other.

| Option | Verdict |
|---|---|
| Carry the added values to each written record with the same known bytes | Two orders may differ only in their tips, and the types' extensions may come from different deploys. It was not built. |
| Park every rolled-back task that consumes unknown data | A rollback would stop most work, including tasks that only count. It was not built. |
| Park a task that removes such a record and writes one of the same name | Chosen, as `PassedOnRecords`. It may park a task whose two records are unrelated, which a retry under the newer program undoes. |

A copy from a tuple that stays still gets the default, as a new tuple does. `PassedOnRecordsTest` has five ways to move a record.

## Templates

The same trial found two faults in matching a nested value. A rolled-back partition compared only the fields that it knew, so a search for an order without a tip also found those with one. It now looks at the extension's bytes.
And a client with older records, but no copy of the program, was refused, because its value was first converted to the deployed class. It is now encoded as it is.

A query's answer and a replay's trigger still go through that conversion, so they are refused if their record has other fields. Filling in defaults would be wrong there after a rollback, since the stored tuple may have data. `OtherRevisionsRecordsTest` shows the refusal and the way around it.
