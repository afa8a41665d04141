# Guarding rolled-back tasks

A rolled-back program cannot see the fields that a later one added. Three guards each knew some ways to lose them, and let all else pass. An outside test found four more:
[a moved row](bugs/rollback-moved-row-loses-field.md), [a join](bugs/rollback-join-grafts-field.md), [a type that was left out](bugs/rollback-left-out-type-loses-field.md) and [a copy](bugs/rollback-copy-loses-field.md).

`RollbackGuard` replaces all three. It runs once, after the body, on all that the task has seen and written. A written record passes if no record of its name was seen with unknown data, or if it can only be the one that was stored. [The rules](../docs/internals/deploys.md#rolled-back-tasks) are in the internal docs.

| Option | Verdict |
|---|---|
| Add the four cases to the old guards | The next case would be lost silently again. |
| Park every task that sees unknown data | It is exact, but a rollback would stop every update of a row, which is what rollbacks are for. |
| Follow records by their identity in Java | A rule builds a new record for each change, so it would help only for plain copies. |
| Allow the safe cases, and park the rest | Chosen. A needless parking costs a retry, and a missed one costs data. |

A program that lacks no field pays one test for null for each row that it reads.

## Rows that trade places

A transfer and a swap both read two rows and replace both. The first must keep each row's data where it is, and the second must move it.
Our first try looked for whole rows that had changed places, and for whole copies. It had to find out which fields make up the key, and took two classes.
The generated test broke it in one seed of 1,500, with a row that was counted up and then copied.

The rule that stayed is shorter and stricter: a row may not get a value that another seen row has in that field, if their unknown data differs. A transfer whose numbers coincide is parked for nothing.
A copy in which every value is computed anew still passes for an update, and `RolledBackTasksTest` keeps a case that shows it. Only parking all tasks that see two rows would end that. A rolled-back merge has the same limit.

[0.7.0 asks instead](bugs/rollback-guesses-copy.md), and that rule is gone.

## The test

`RolledBackTasksTest` gives items a stamp, rolls back, and runs a rule that moves, wraps, copies and counts them as a seed chooses. Each stamp must stay with its owner, and no task may be parked in a space without stamps.
It drives one engine without a cluster, so 4,500 seeds take a few seconds. On 0.5.0, 549 of them misplace a stamp.
