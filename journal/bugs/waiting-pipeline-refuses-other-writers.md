# One waiting pipeline got other bulk writers refused

**Found by** a test of the core and of the last fixes, by a model.

**How it showed.** A client pipelined 30,000 waiting takes. Another's small writes got 429 at the 257th. That was a regression.

**Cause.** A read may bring more than 256 requests. Those counted as a deep pipeline, whose shared room the first client had filled.

**Fix.** Only a connection that is being read on, to find a hang-up, is held to that room.

**Cost.** None.

**Test.** `PresenceTest.aPipelineThatWaitsLeavesRoomForOneThatFlows`, which failed before the fix.
