# A follower took its predecessor's last put for a rival

**Found by** an outside tester of 0.7.0, a model.

**How it showed.** On a bucket that took 6 s for a put, the restarted follower ended with "another follower is writing".

**Cause.** It listed the target before that put had landed, and chose the same number.

**The fix.** If its very first number is taken, it reads the target again and goes on. It pins under other holders than its predecessor, or its first pin would release the late step's version.

**Test.** `TargetUpkeepTest.aKilledFollowersLatePut...`.

**Cost.** The predecessor's pins last for up to 45 s more.
