# Where the time goes

## The question for many machines

[At ten times the load](two-billion-edges-within-limits.md#ten-times-the-load-for-ten-minutes), two billion edges were 3 s stale on machines that were over half idle. That build printed nothing, so every
account of it since is a model's. One machine cannot repeat the run, since its tuples take 185 GB.

1. In each stage, when have half, 90% and all of the machines finished, and what did they do until then?
2. Why is the last one last: stolen time, more work, a fault, or waiting?
3. Does stolen time move within seconds or minutes? Handing leads to quicker machines helps only in the second case.
4. What sets the lookups' p99 of 44 ms?

The run keeps that one's machines, so that the two can be compared. Memory sets the number of nodes, and fewer services would be so busy that they answered the last question themselves.
