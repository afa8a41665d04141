# What became of the doubts in 0.3.0's own records

A model listed what this journal and the manual of 0.3.0 had admitted, accepted or left untraced. Those that were shown again have files in [bugs/](bugs). These are others.

| Doubt | Outcome |
|---|---|
| The main job had never run while a node needed an image. | It holds. Three nodes of 900 MB had 3 million edges in 64 partitions, with tiers and doors, at 10,000 updates a second. One was stopped for 50 s. Its log of loaded classes shows an image as it woke. No limit was missed, 294 checked answers were exact, and the cluster ended healthy. With 2 GB nodes, a pause of 100 s needed no image. |
| A second `bench` on a graph that traffic had changed once reported wrong answers, and was discarded. | Not shown again. On the same graph, after 170 s of traffic, two more runs without `--untouched` had 144 and 135 answers checked, and none wrong. |
| A restore does not give back five replicas, or tiers in place. | [Mended](bugs/restore-lowers-replicas.md). |
| `Embedded` lacks the launcher's flag against [a fault of the JIT](what-the-simulator-found.md#the-jvm-turned-a-live-object-into-null). | The one line of ours that met the fault was rewritten, and the tests' own JVMs, which run embedded nodes and the simulator, have never had the flag. A running JVM cannot be given it. A user's rule in such a JVM is as exposed as the user's other code. |
| A full follower stops writes that the other two could take. | [Open](open-bugs.md). |
