# A thousand nodes at full load

## The question for many machines

[A thousand nodes](a-thousand-nodes-under-churn.md) have carried only 1,000 updates a second, and missed the limits on acknowledgements and lookups even so. On one machine each has a thirtieth of a core, so only many machines can show the full load.

1. At 40,000 updates and 50,000 lookups a second, where does a run's time go?
2. What do the mesh and the control group cost then, and what do deaths, joins and drains add to the tails?

3. The first attempt collapsed in handshakes before its load began. Does the mesh now outlast the deploy?
4. The second was spoilt by leads that moved to cold nodes. With light leads left where they are, followers that practise and one door, do ten minutes of churn keep the limits?
