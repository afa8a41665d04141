# Four times the machines

## The question for many machines

[Four times the machines gave twice the rate](small-machines.md#result), and a cold cluster fell 28 s behind. Paced runs, the journal of patches and rehearsed rules have come since.
Over half of a small machine's cost was its network and its syncs, which many nodes on one machine do not show.

1. Which rate keeps a freshness p99 of 1 s on 4 machines, and on 16?
2. How far does a cluster that has just loaded fall behind, if it gets its full load at once?
