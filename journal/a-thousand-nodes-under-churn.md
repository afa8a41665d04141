# A thousand nodes under churn

## The question for many machines

Freshness p99 was [3.0 s among 1,000 nodes](small-machines.md#1000-nodes), and the long waits after joins and drains were never traced.
On one machine those nodes have a thirtieth of a core each, one disk and no TLS, which hides the waits among others.
Which stage waits, and for what, after a kill, a join and a drain?

## The traced run

3d10e1a0, with a patch that printed the coordinator's steps. Thirty virtual machines of 8 cores had 1,000 nodes with the small JVM's flags, heaps of 434 MB and TLS.
50 million edges lay in 1,000 partitions of three tiers, at 1,000 updates a second for 165 s. In each of two rounds three nodes were killed, five joined and three were drained.
The machines' hosts stole 5% of the median machine's time, and 50% of the worst one's.

Freshness was 598 ms at the median, **2,458 at the p99** and 3,752 at worst. No request failed, and 108 checked answers were exact. A usual run took 300 to 450 ms in five stages.

| Second | After | The coordinator stood still for, ms | While |
|--:|---|--:|---|
| 59 | replicas of the dead were rebuilt | 1,819 | every tier was idle, and no run was cut although writes waited |
| 97 | a kill | 775 | a stage of tier 1 was open |
| 146 | drained nodes left | 928 | a stage of tier 1 was open |
| 149 | nothing known | 1,089 | no run was cut |
| 159 | nothing known | 645 | no run was cut |

The coordinator asks again every 450 ms at this size, so these look like lost messages. Nodes also called themselves slow 610 times, and handed over their leads.
