# A small node died as it replayed a log that had grown and shrunk again

**Found** by reading, by a model, and then shown on real processes.

**It showed** when a node of 96 MB was down for 32 s, while two of 2 GB took 150 MB of rows and overwrote them with tiny ones. Large nodes keep 512 MiB of log, so it got all of that, and ran out of memory.

**Cause.** [A leader tells a member that is behind how large its state is](small-node-returns.md), but only how large it is now.

| Design | Why not, or why |
|---|---|
| Send an image whenever the missing log is larger than the state | A state of 60 MB that doubles and halves passes that test. |
| Let the follower stop its replay when it is full | It has acknowledged those entries by then, would replay them at each restart, and takes no image of what its log holds. |
| **Tell the peak first, and then the present size** | A follower that hears of a state which does not fit, and then of one that does, already asks for an image. So this needs no new message. |

Each replica notes its sizes in `PeakSizes`. The peak is that since the probe's own index, since the follower's last known index is stale just after an image, and it would ask for images without end.
For entries before its own checkpoint a restarted leader knows no sizes, and adds their bytes. That is too little if those entries also removed most of a large state, or held very small rows.
Fourteen simulated tries at the first case, with logs of 4 to 20 MiB, did not show it.

**Cost.** One more message with a probe, if the state has shrunk by over 256 KiB since its index.

**Test.** `OutgrownNodeTest.itDoesNotReplayALogThatGrewAndShrankAgain`.
