# A leader's modes, and what holds up a version

**Problem.** Every feature had to enter `partition.Leader`, which had 653 lines and a `step` of 84 whose order mattered. `runBatch`, `hasWork`, `sharesEntryWithNext` and `waitsFor` each worked out again what
the leader might do, from six flags. Open takes were polled in five places, and a bug of 0.3.0 (`await-finishes-beside-cancelled-take`) had come from one place that forgot to.

**Choice.**

| Part | Job |
|---|---|
| `Mode` | One of seven states, the first that fits. The four methods now switch on it, so a new mode breaks the build at each. |
| `Blockers` | All that holds up a run, a version, an `await` or a deploy. |
| `Proposer`, `OwnReport`, `CallDispatcher` | When an entry is made; what the partition says of itself; which part gets a call. |
| `LeaderParts` | The wiring, and the engine of the present revision. |

**What differs from the first design.**

- It had a mode for a deploy's pause. But a paused leader still admits, serves, accepts chunks and waits for stages, so the pause would have doubled four modes. It stays a question of its own.
- It computed the mode once, at fixed points. The mode changes within a batch, as the inbox empties or a cut passes, so a stored one would be stale. It is computed on each use, from two or three looks at the store.
- It had blockers register themselves, like capabilities in timely dataflow. A leader without an engine must give the same answers as one with it, so a registry would have to be rebuilt from the store at each
  election, and kept equal to it. `Blockers` reads the store instead.
- It deleted the imaginary chunk by which an open take keeps a version from closing. A `Report` is a released format, and has no other field for that. The chunk stays, in one method.
- For the same reason a hold is still stored as the name of a paused rule. Only `Pauses` knows that name.

**Proof.** The simulator's fingerprints were the same before and after for 500 seeds. At the first try 480 of them differed, with no change of behaviour: the simulated clock moves each time that it is read, and
two readings had changed places.

The split made [one more bug](bugs/run-entered-without-engine.md) plain enough to show.
