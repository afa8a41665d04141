# A take's reply was broken off for a client that read slowly but steadily

- **Found by** a test of this round's fixes on real processes, by a model that had not written them. 0.3.0 sent the whole reply.
- **It showed** with a tuple of 6 MB on loopback, read at 3 to 10 kB a second: broken off five times of five, and never at 20. The tuple went back.
- **Cause.** [Others now wait](../handing-over.md) while the reply to a take without a key is sent, so it ends after 10 s without progress. A server sees only what TCP accepts, and a receiver opens its window 64 kB or more at a time.
- **Not mended.** No server can tell such a reader from one that has stopped. A longer patience only moves the rate, and lets a stopped reader hold up every snapshot for as long.
  It stays as a cost of losing no tuple. The manual now states the rate, and a take under a key or a lease has a minute as before.
- **Test.** `DeliveryTest.onlyAClientThatReadsNothingIsHungUpOn` covers both sides of the limit, but not this rate.
