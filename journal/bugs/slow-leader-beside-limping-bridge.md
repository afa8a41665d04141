# A leader with a slow disk kept its leads, since its only follower limped too

**How it showed.** In seed 150016614 at 9a187c8d, a run took over 5 s beside a cut link and a slow disk.

**Cause.** Node 1 could not reach node 2, and its syncs took 502 ms. It found that it limped after 1.4 s, as it should. But a node that limps handed its leads only to one that was well.
Node 3 had been judged slow 7 s earlier, for round trips of 22 ms against a limit of 20, and a verdict lasts at least 10 s. So node 1 kept six groups, and each of their commits waited for its disk.

**Fix.** As a last resort, a lead goes to a follower that limps far less: the leader's round trip and sync together take 50 ms more than four times the follower's, and the follower does not wait for a processor.
That cannot hold both ways, and the beats carry those figures already. At that commit with this fix, all six leads have moved 0.5 s after the verdict, and the seed passes.

Handing over to any follower would pass the leads back and forth between two slow nodes twice a second. A higher limit for round trips would only have moved the case.

**Test.** `LimpingTest.aVerySlowDiskGivesItsLeadToTheOnlyFollowerInReachThoughThatLimpsALittle`, which fails without the fix.
