# Followers that practise

## The problem

In both [runs at two billion edges](where-the-time-goes.md), a node that had just been handed leads set the freshness p99: 4.4 s and 9.6 s. A follower copies bytes, so its JVM has compiled no rule.
The [first practice](a-node-that-joins.md) ran the triggers in a replica's committed state, for a second, and only before a node asked for a lead. But a later tier's triggers arrive and fire in one batch, so no entry holds them. And a slow node's partners never ask.

One machine shows it. Three nodes carried 15,000 updates a second on 10 million edges, and a fourth joined. A subtree's run took its old leader 3.5 ms on a core, and the newcomer 180, 87, 71, 38 and 19.

**The rules are what is cold.** The joiner's first lead was the door, which runs the leader's whole path and little else. It took 17 ms in place of 1, and 4 by its fifth run. The subtrees came 12 s later, and still began fifty times too slow.
Their loops were not told apart from the vector kernels, since practice warms both.

## Options

| Option | Verdict |
|---|---|
| Fewer first leads, as `FirstLeads` did | Deleted. One cold lead stalls every run as well as five do. |
| Warm the kernels when a node starts | Leaves the program's own code cold. |
| A compiler's profile, saved or sent | JDK 25 keeps profiles only for classes of the built-in loaders, and a program has its own. Not tried. |
| Send followers a run's messages, and lead a shadow | The very path of a leader. But the follower needs the state from just before them, and the chunks that rested then. |
| **Log the triggers before running them, now and then** | Chosen. The log already brings inputs and state together, in order, and to a joiner too. The only new bytes are a mark. |

## When to stop

A fixed share of a core is too little for a joiner, and the load's own rules would use up any store of credit before the traffic came. A count of runs cannot tell a tier's light tasks from its heavy ones.
So the leader says how long the sample took it, and the follower repeats it until it is nearly as quick. The same test tells a node when to ask for a lead.

The leader says so after the run. A task that stops its leader therefore never reaches a follower.

**A wrong turn:** both first measured by the wall clock. On a crowded machine every follower then seemed cold, and practised most when there was least room for it.

## Measured

One run each, on seven cores that other work crowded, so only times on a core are given.

| | A subtree's first five runs at the joiner, ms | Its old leader's | Practice on the old nodes, of their time in batches |
|---|---|--:|---|
| Before | 180, 87, 71, 38, 19 | 3.5 | |
| By the wall clock | 9, 7, 8, 6, 5 | 4.6 | 11 to 15%, by the wall clock |
| **By time on a core** | 5, 7, 7, 5, 7 | 6.0 | 1.2 to 2.5%, on a core |

On six quiet cores at 20,000 updates a second, one pair of runs gave first runs of 260 and 10 ms. Over the 55 s around the join, freshness p99 fell from 1,245 to 864 ms, and acknowledgements from 191 to 77.

The joiner's takes fell from 505 ms to 30 within 5 s, and stayed near 20 for some seconds more, until the optimizing compiler came to them. It spent 5.5 s on 219 takes.

A profile of a steady job on 32 cores then showed 6% of the nodes' samples in practice, since a take copies each row that it patches. So the rest of 30 s now doubles, up to four minutes. That was not profiled again.

**In the simulator, practice broke a test of admission.** A simulated clock leaps at each reading, by up to 0.3 ms, and takes made one node's leap by seconds while it led another partition.
A take now goes by its own time on a core, which moves no other thread's clock. The search also showed that a lone coordinator's take could go on into the next run.

## What is left

- The calls of a door and the intake of chunks are not practised. The door's first run took 29 ms in place of 1.3.
- A slow or dead node's lead may still go to a follower that has not kept up yet. An election cannot wait.
- Nothing is practised before `cluster finalize`, nor in a space without runs, where no barrier makes all wait for one.
- A take shares its state's journal of patches, so the live state copies the rows that the take has patched.

## At two billion edges

[No rules ran cold there](where-the-time-goes.md#the-third-table), but followers spent 4,025 core-seconds on 55,741 takes in ten minutes. That is a quarter of the leaders' work.
A sample's first take was 1.8 times its leader's at the median, and each repeat was slower: 81 ms grew to 160 within three seconds. The likely reason is that a take first undoes every patch since the sample, its own forerunners' included. So warm followers seldom kept up.

A follower now waits for the next sample once a repeat is slower than the last. On that run's recorded takes, this rule keeps 533 core-seconds. It has not run at that size. On one machine, a joiner's first runs then took 13 to 18 ms against its old leader's 9 or 10.
The undoing still counts in a take's time, so a follower of wide rows may seem cold when it is not, and ask for a lead up to 30 s late.
