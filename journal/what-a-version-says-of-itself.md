# Progress as a protocol of its own, and a version's count of parked tasks

## The problem

Meridian serves a run as exact only if no task is parked in it. The coordinator announced a version once all partitions had
reported the *next* phase, and took the count from those reports. A task that was retried in the next run had left the count, but
its effect was not in the version. A new coordinator did worse: it announced the version before with a count of 0.

The fault was hard to see because one class held both kinds of space, told apart by a boolean, together with the waiting
callers. No test named it.

## Options

| Option | Verdict |
|---|---|
| Let the mirror add up the counts that its pins return | Right for mirrors only. `await` and other callers would keep the fault. |
| Let every report carry the counts of the last two versions | A new coordinator still could not answer until every partition had reported, and one may be out for long. |
| Store the count in the coordinator's entry that closes the version | Chosen. It costs no entry, and a successor has it. |

In runs, the report that ends a run has its count. A free-running partition notes its count as it leaves a version. A space from
an earlier release has no stored count, so it announces nothing until one more version has closed, which any reader brings about.

## The split

`core/progress` has no store, clock or socket. `Coordinator` does what both kinds share: revisions, asking again, and which version
can be read. `FreeRunning` and `InRuns` say what comes next. The callers wait in `Waiters`, for a `Goal` that a `Frontier` reaches.
Tests speak for the partitions, a report a line.

The first assertion of the invariant that at most one version is left and not closed failed in 21 of 80 seeds. The protocol was
right: the fake leader of `Practice` had been entering a phase that no space can be in.
