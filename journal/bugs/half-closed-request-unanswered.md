# A half-closed request was saved and never answered

**The fault.** Netty closes a channel at the end of its input. A client that shut its sending side after a whole request, as `nc` does, had its write saved and its connection closed without a byte. A tester saw it in 20 of 20 requests.

**The difficulty.** The end of the input is also the only sign that a client has left, and a proxy passes a full close on as just that. So it must stay a hang-up. But a hang-up within 0.1 s already meant "go on", and only such requests need a reply.

| After the end of the input | What happens |
|---|---|
| A request that is not given up | It is answered, and the connection closes after the last reply. |
| One that had waited, or a take or lease | It is abandoned as before, and gets 408. A 503 would promise that the change can no longer apply. |
| A wait whose client has closed wholly | `ReplyProbe` sends the reply's first bytes, and the reset ends the wait, about 0.1 s later than before. |
| A pipelined change that has not started | It starts once a probe has drawn no reset. Otherwise a client that closed wholly would have more changes applied than before. |

**Rejected.** Serving a take to a half-closed client that passes the probe: behind a proxy the probe proves nothing, and the tuple would be lost.

**Wrong guess.** I took a failed probe to close its channel. After a Java client's full close, TLS refuses the write and leaves the socket open, so the wait never ended. `HalfCloseTest` runs with and without TLS, and showed it.

**Also.** A POST with a false `If-Match` was saved. Nothing has an entity tag, so such a change now gets 412. `If-Unmodified-Since` is ignored, as HTTP asks of a resource without a date.
