# Sixteen small nodes

## The question for many machines

[Four times the machines gave twice the rate](four-times-the-machines.md), in a layout that has [since changed](a-layout-for-each-graph.md). The doors were the suspect, but their share was never separated from that of slow machines.
Over half of a small machine's cost is its network, which one machine does not show.

1. Which rate keeps a freshness p99 of 1 s on 4 nodes of 2 cores now, and which on 16?
2. Just above that rate, which phase grows on 16, and is it computing, sending or waiting?
