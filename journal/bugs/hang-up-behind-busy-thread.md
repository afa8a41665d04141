# Some takes lost their tuple to a client that closed TLS just after asking

- **Found by** an outside test, by a model: 6 of 838 such takes lost their tuple.
- **How it was examined.** That client's TLS library throws away what arrives once it has begun to close. A second client closed TLS 0 to 15 ms after asking, and went on reading the raw socket.
  Of 1,088 takes, 942 got no reply and consumed nothing, among them all 342 whose close came in the request's packet. 132 had their reply before they closed, and 14 just after.
  No tuple was gone without its whole reply having reached the client's socket.
- **Cause.** Mostly the client: the reply lay unread in its socket, or crossed the close. No node can know that, and a key or a lease is the remedy.
  But one gap was the node's. It read the socket in one task of the connection's thread and wrote in the next, and other connections' work could come between.
- **Fix.** It reads again in the task that writes. A large reply is also checked just before [its last bytes](slow-reader-holds-snapshots.md).
- **Cost.** One more read of the socket for each take or lease over HTTP.
- **Test.** `DeliveryTest.aHangUpWhileTheThreadIsBusyWithOthersIsSeenBeforeTheWrite`.
