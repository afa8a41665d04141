# Two billion edges within every limit

## The questions for many machines

[The first run at this size](two-billion-edges.md) missed freshness and pair lookups. Three replicas of its tuples take 185 GB and the services' caches 130 GB, so one machine of 32 cores cannot repeat it.

1. Where does a run's time go now, tier by tier, with paced runs and the journal of patches?
2. What sets the lookups' tail, and what causes the spikes?
3. Do 56 machines keep every limit for ten minutes while one dies and another joins?
4. What gives way first on the way to ten times the load?
