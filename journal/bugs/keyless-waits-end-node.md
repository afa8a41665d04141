# Waits without a key ended a node

- **Found by** an outside test under load, by a model.
- **How it showed.** 1,500 clients each waited for their own tuple in a space of 256 partitions, and the node that they asked, with a heap of 256 MB, ran out of memory.
- **Cause.** Each opened a call at every partition, and was charged 2 KiB in all.
- **Fix.** A client charges each open read. Fan-outs take turns, and waiters past the room are looked for in turn. Counts, pages, listings, stats and watches go the same way. See [Measuring what a request takes](../measuring-what-a-request-takes.md).
- **On the way.** The first fix left out pins. A slow read pins its snapshot at every replica, which makes the others slower, so a loaded node still died in one run of three. On three shared cores it held 290,000 open calls, and 25,000 once pins took turns too.
  A check by another model then found that counts which waited for a stalled run held the room, so that stats, polls and listings waited too. What is only set aside now holds up no call that could be sent at once. Counts that were stuck at a lost partition did the same, so reads of snapshots and calls to leaders now have a room each.
- **Cost.** Past the room a waiter learns of its match later, and a search that has had no turn within its timeout gets 429.
- **Test.** `EveryRouteOnASmallHeapTest`, with its waits, and `ManySearchesTest`.

**Once more.** `ManySearchesTest.thePinsOfManyScansTakeTurns` failed when other changes shifted its history: 450 kB against 400. Pins took their whole room beside the reads that were already promised. They now count those, up to three quarters of the room.
