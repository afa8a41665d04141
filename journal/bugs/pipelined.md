# Pipelined waiting takes ended a node

- **Found by** an outside test of overload, by a model.
- **It showed** with 400 connections that each pipelined 200 waiting takes with a cookie of 4 KB, to a node of 256 MB.
- **Cause.** A connection held up to 256 parsed requests, uncharged, and each had a future over all earlier ones.
- **Fix.** [Room before a reply](../room-before-a-reply.md): heads that wait are counted for the process, and past their bound get 429.
- **Cost.** Such a connection is closed, and its later requests must be sent again.
- **Test.** `CrowdsOfCallersTest.pipelinedTakesThatWaitAreHeldWithinABound`.
