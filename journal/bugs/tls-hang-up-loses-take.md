# Over HTTPS, a take was made for a caller that had closed, and the tuple was lost

- **Found by** an outside test of the clients, by a model. 0.3.0 has it too. It is the twin of [take-after-hang-up](take-after-hang-up.md).
- **It showed** with Python's asyncio, which closes TLS and then waits for the server to do the same. A tuple written 5 s later was consumed for it, six times of six.
- **Cause.** Only the end of the TCP stream counted as a hang-up. Under TLS 1.3, Netty reports `close_notify` and leaves the connection open.
- **Fix.** The connection is closed as soon as `close_notify` is read, at nodes and Meridian services alike. Every later check for a hang-up then sees it.
- **Cost.** The server sends no `close_notify` of its own in return. An orderly close would first send the rest of a reply, which would then count as delivered.
- **Test.** `DeliveryTest.aCloseOfTlsAloneIsAHangUp`, with the close read or still unread. Both failed without the fix.
