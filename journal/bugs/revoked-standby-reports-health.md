# A standby whose token was revoked went on reporting health

**Found by** a new tester, a model.

**How it showed.** For 200 s it printed each state and a low lag, although its cluster had dropped its space.

**Cause.** It answered any failure to get the map with the last one, and a quiet space gave it no other call whose failure it looked at.

**The fix.** It asks its partitions for their versions [every 10 s](standby-ignores-accepted-loss.md), and takes no further state until they answer. A refusal of its token ends it with that message.

**Test.** `StandbyTest.anIdleOneWhoseClusterDoesNotAnswer...`, and the tester's script.

**Cost.** None beyond that check.
