# A full space in runs advised takes, which could not work

**Found** by the project's own review, and shown by an outside test under stress, by a model.

**It showed** when a rule turned 1,500 jobs into results of 100 KB on nodes of 200 MB. The run stalled, and every take got 503 with the advice "take tuples out".

**Cause.** The outputs belong to an unfinished run, so no take may have them. The advice was the same for all spaces, and nobody had tried the other ways out.

**Fix.** In a space that works in runs, takes, writes, `await` and `cluster status` name larger heaps, more nodes, and a deploy (`Remedy`). So does an `await` that waits for a channel to a full partition,
which named nothing. All three ways worked as they were.

**Cost.** None. Takes still wait for the run: the script that asked for its tuples was replaced.

**Test.** `StalledRunTest`, which checks the errors, and that each way ends the run with every tuple there once.

**Still open.** That such takes are refused is listed among the known issues, with `tools/known-issues/full-run-refuses-takes.py`. A take from an unfinished run would show a state that no run ends in.
Giving out only the tuples that no rule can read was considered again. A taker would still act on part of a run, which a snapshot does not have. The other way is to spill a run's outputs to disk, and the store has no such part.
Letting takes through only once a run has stalled was weighed last, and not built. A run's tasks may still need any tuple that is taken, so its result would depend on the size of the heap. That would trade a refusal that names its ways out for a wrong answer.
