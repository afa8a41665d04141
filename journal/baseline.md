# The baseline

Commit `dfd8c22` is the first whole version: a replicated cluster of real processes, with
Meridian's demo passing on it. Later versions are timed against it.

It already has Meridian's task per cell and its index. The plan was to start with a task per vertex and no
index, but the early estimates put that at a quarter of the goal at best, and everything built on it would have
been thrown away. The per-vertex rules are `examples/ShortestPaths.java`, and
[task-per-vertex-or-per-cell.md](task-per-vertex-or-per-cell.md) has their figures.
