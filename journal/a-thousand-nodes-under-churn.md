# A thousand nodes under churn

## The question for many machines

Freshness p99 was [3.0 s among 1,000 nodes](small-machines.md#1000-nodes), and the long waits after joins and drains were never traced.
On one machine those nodes have a thirtieth of a core each, one disk and no TLS, which hides the waits among others.
Which stage waits, and for what, after a kill, a join and a drain?
