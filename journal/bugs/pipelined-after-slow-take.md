# A request that was pipelined behind a slowly read take took effect before it

- **Found by** an outside test of [an earlier fix](slow-reader-holds-snapshots.md), by a model. No release had it.
- **It showed** with a row of 9 MB, read at 1 MB/s. A count behind the take counted the taken row, and a write behind it replaced the row and so broke the take's reply off.
- **Cause.** A request's turn came when the reply before it was built. Since that fix, a slow take happens only just before its reply's last bytes.
- **Fix.** Behind a reply whose end must be allowed first, the turn comes when that reply has been sent (`Conversation.Exchange.effect`). That holds too for a request that arrives while the reply is being written.
- **Cost.** A request behind a take without a key starts only once the socket has accepted the take's reply.
- **Test.** `DeliveryTest.theNextRequestWaitsForTheLastWord`.
