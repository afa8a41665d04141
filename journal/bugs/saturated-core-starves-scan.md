# On a saturated core, scans fail for minutes

**Found by** [the last check of 0.5](../last-check-of-0.5.md), in which six calls or waits outlasted 240 s. It is open.

**How it shows.** A model put five nodes and 24 busy loops on one core, wrote to a space with runs, and restarted a node every 100 s. Scans got 503 for over 240 s in both of two trials.
In the first, which timed the writes too, none took over 60 s. With the nodes left on their cores, five trials of a minute each passed.

**Cause.** Not traced. The writers may simply outrun the tasks, so that a run takes minutes. The collapse of 84 nodes was not tried again.

**Expected to fail.** The script `saturated-core-starves-scan`.
