# A take was made for an HTTP caller that had hung up

**Found by** an outside test of the clients, by a model.

**How it showed.** A node was stopped for 3 s while 800 takers sent requests and gave up. When it went on, 49 to 82 tuples were gone.

**Cause.** The node started each request as soon as it was read, and could only cancel a take that had not ended. It then wrote the reply to a closed
connection, which succeeds.

**Fix.** The [handover](../handing-over.md) lasts until the reply has been written. Just before that the socket is read once more (`Call.deliver`), so a close
that has reached the machine counts. Reading only before the take starts would miss a close that comes during it.

**Cost.** One more read of the socket for each take; not measured. A connection with 256 requests pipelined is not read, so its close shows only when a write
fails.

**Test.** `DeliveryTest`.
