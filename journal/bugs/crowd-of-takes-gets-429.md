# A crowd of takes without a key got 429

- **Found by** earlier tests; a model then showed it on real processes.
- **How it showed.** 800 workers took from one queue of 1,024 partitions, at a node of 256 MB. 417 of 2,400 takes were refused.
- **Cause.** Each take asked every leader, and then every partition's snapshot if it had found nothing. Those searches take turns, and the line grew longer than a request's 8 s.
- **Fix.** Equal searches that wait for a turn share it (`SharedSearches`). None joins a search that has begun, since "none" must rest on a snapshot that is newer than the call.
- **Cost.** A take whose shared look finds a match for another waits 100 ms for the other partitions' answers.
- **Test.** `ManySearchesTest.equalTakesShareTheirTurnsAndAreNotRefused`.
- **Left.** That crowd was then served whole in 3 runs of 6. The other three, on a machine with a load of over 100 for 32 cores, still had refusals, which were not traced.
  With a different match each, 186 of 2,400 were refused, and none at 64 partitions (`tools/known-issues/crowd-of-takes-gets-429.py`). That is more work than the node does in 8 s.
  Waiting for as long as the line moves was considered, and not tried: it would break a Java caller's timeout, and keep the searches of callers who have left. One request to each node, in place of one to each partition, needs a new message.
