# A take spent its wait on a lost partition

- **Found by** an outside test of earlier fixes, by a model.
- **It showed** with two of five nodes down for 7 s. A take that could wait 20 s got 503 after 28 s, while 14 healthy partitions had jobs.
- **Cause.** `Hints` handed out what an earlier look had seen, however old. A take [stays with the partition](waiting-take-gives-up-early.md) that it has tried.
- **Fix.** A hint counts only if its partition has answered a look in the last 200 ms. Otherwise that one is asked again, and if it does not answer within half a second, all are.
- **Cost.** One more round trip for a take without a named key whose hint is older than that.
- **Test.** `WaitsOutlastOutagesTest.aTakeDoesNotFollowAnOldHintToALostPartition`.
- **Left.** A take that is sent just as its partition is lost still stays with it. Moving on was weighed: the first attempt may have taken a tuple, which would then have to go back late.
