# A short stall ended a bulk writer's pipeline

- **Found by** a model's check of the change for [callers that have left](../callers-that-have-left.md). No release had it.
- **How it showed.** A client pipelined 1,200 writes of 100 kB, and the node stood still for 0.3 s. After about 760 replies came a 429, and the connection closed.
- **Cause.** Behind a request that waited, reading on was the only way to find a hang-up. A live sender refills its socket as fast as it is read, so the server read until it had no room.
- **Fix.** At half of that room it stops reading, and `ReplyProbe` sends the next reply's first nine bytes early, one every 0.1 s. A closed socket answers with a reset, so each write that succeeds shows that the client was there at the one before.
- **Rejected.** Counting the bytes that come after the doubt began: the server cannot know how much the client's buffers hold. An unasked `100 Continue`: simple clients take it for the reply.
- **Cost.** Such a pipeline waits 0.1 s more after a stall. The bytes last for 0.8 s, so a request that waits for over a second still leads to the 429. Like whole replies, they do not show [a close of only the sending side](probe-hides-half-close.md).
- **Test.** `ReplyProbeTest.aWriterThatStaysIsSlowedAndNotRefused` fails without the fix.
