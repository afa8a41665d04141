# Pipelined takes consumed for a client that had gone

- **Found by** an outside test of the core on real processes, by a model.
- **It showed** when a worker sent 300 waiting takes on one connection, and exited. Jobs that were written 4 s later went to its closed socket.
- **Cause.** A connection is not read while 256 requests wait, so the end of its stream was never seen, and the last look before a reply was skipped.
- **Fix.** Before a take's reply, a connection that has had no reply for 100 ms is read to its end. Sooner than that, a closed socket has answered the
  earlier reply with a reset, and the write fails. Always reading on would have ended back-pressure for clients that pipeline quick takes.
- **Cost.** A client that has pipelined more than the [room for that](../room-before-a-reply.md) behind a waiting take gets 429 for the excess.
- **Test.** `DeliveryTest.aHangUpBehindManyPipelinedRequestsCounts`.
