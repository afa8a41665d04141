# A full node applied the writes of callers that had hung up long ago

- **Found by** an outside test of the clients, by a model.
- **How it showed.** 2,050 long polls used up a node's connections. Three more callers sent changes, and hung up after 3 s. When the polls ended 12 s later, those changes undid writes that another node had confirmed.
- **Cause.** The requests and their hang-ups lay in the kernel's queue of connections, and were read together. That passed for a client that sends and closes on purpose.
- **Fix.** A connection is as old as the last time at which the queue was empty. [Callers that have left](../callers-that-have-left.md) has the design.
- **Cost.** A caller that sends and closes on purpose loses its change if it has to queue.
- **Test.** `CallersThatLeaveTest`, case `FULL_PORT`, which fails without the fix.
