# The output of a completion that was given up followed a later write

**Fault.** The completion was saved, its output was held up on its channel, and the call ended as `Unknown`. A later write at the output's key then came first. This broke promise 6.

**Known** since 0.6.0, from `WriteOrderTest`. The simulator could not see it, since all its completions were patient.

**Fix.** [The completion announces its outputs](../announcing-outputs.md) before it is saved, from level 7 on.

**Tests.** Without the announcement, 15 cases of `WriteOrderTest` fail: a later write, removal or completion, free-running and in runs, and with a failover at either end.
`HastyCompletions` adds impatient clients to a seventh of the simulator's storms. With it in every storm and the announcement off, it caught the overwrite in 12 of 150 seeds, and with the announcement in none of 500.

**A wrong guess.** The first test in runs passed without the fix. The output's run had begun, so the later write went to the next one anyway. Both must wait for the same run.
