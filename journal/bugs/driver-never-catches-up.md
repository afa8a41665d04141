# After one pause of a service, `meridian bench` failed most lookups until it ended

- **Found by** the run at two billion edges, and shown by an outside tester of 0.7.0, a model, whose patch this is.
- **It showed** over TLS, after a pause of 35 s. Over half of all lookups failed for the 55 s that remained, and the driver opened 8,445 connections.
- **Cause.** A request's 30 s counted from when it was queued. Once the queue was that old, each request was overdue as it was sent, and took its connection with it. New ones are opened too slowly to shorten the queue.
- **Fix.** A reply's 30 s count from the sending. A request that has queued for 10 s fails unsent, which costs no connection. Traffic uses the same pools, and is sent again as before.
- **Elsewhere.** With one region paused for 40 s, the driver sent no traffic to any service for 12 s, since the requests at that region had used up its 300 open ones. Traffic now passes over a service that has answered nothing for a second. Lookups still go to their region.
- **Test.** `HttpPoolTest.timeInTheQueueCostsNoConnection` and `trafficPassesOverAServiceOnlyWhileItIsSilent`.
- **Cost.** A lookup that queues for 10 to 30 s now counts as failed, and not as slow.
