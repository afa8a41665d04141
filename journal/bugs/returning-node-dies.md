# A node that came back from a pause under Meridian's traffic exited

- **Found by** an outside test of Meridian, by a model.
- **How it showed.** With 600 MB heaps and steady traffic, a node that had been paused for 20 s exited within a second of waking, in 5 runs of 5.
- **Cause, fix and tests.** Meridian patches its rows in place, so this is [the same bug](image-after-patches-kills-node.md), met in the main job.
