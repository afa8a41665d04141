# A watch saw a retried tuple twice

**Found** by an outside test of runs and upgrades, by a model.

**It showed** when a merge parked 7 and a mended one was retried. The watch gave 1, 7, 7.

**Cause.** The retry let the tuple arrive as if a client had written it.

**Fix.** It uses `Engine.addAgain`, which tells waiting takes and no watch. It costs nothing.

**On the way.** Seeds of the simulator then failed with "a watch missed": its replay had *demanded* the repeat. It now forbids it.

**Test.** `ParkedArrivalsTest.aWatchSeesNoneAgainAsItIsRetried`.
