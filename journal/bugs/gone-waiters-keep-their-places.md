# Requests whose callers had hung up made idle servers refuse others

**Found by** an outside test of the clients, by a model, as `gone-waiters-refuse-traffic` and `gone-polls-refuse-http`.

**How it showed.** Callers asked for a wait of ten minutes and hung up, 200 at a time. After 4,097 such lookups a Meridian service of 128 MB gave 429 to all
traffic; after 26,000 such polls of a watch, a node of 160 MB gave 429 to all calls on spaces.

**Cause.** A request's room is freed when its wait ends, and only a node's reads and takes ended theirs at a hang-up.

**Fix.** Every wait whose length a caller chooses goes through `Call.whileConnected`: also polls, awaits, and each of Meridian's waits for a run.
The client passes the cancellation on. A poll's time limit is now one that can be withdrawn, since the network's timer would have kept the poll, uncharged, for its ten minutes.
Changes go on without their callers, and keep their places for their seconds, since they do hold the memory.

**Cost.** None measured.

**Tests.** `GoneWaitersTest`, and `SmallServiceTest.lookupsWhoseCallersHaveHungUpWaitNoLonger`.
