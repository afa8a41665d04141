# A TCP reset passed for the arrival of a take's reply

**How it showed.** A firewall rule answered a long poll's reply with a reset, as a NAT does that has forgotten the connection. In 3 of 3 takes the tuple was neither delivered, in the space nor listed. With `drop` it was listed.

**Cause.** `Acknowledgement` took an early reset for arrival, because a client resets if it closes with TLS's `close_notify` unread. The two resets look the same.

**Fix.** No reset counts, and the server sends `close_notify` only after the acknowledgement. A client that always closes by a reset may now leave a tuple in doubt which it has got.

**What failed.** At first 2 of 80 takes by `curl` over TLS stayed in doubt. The two counters were read at different moments, so their sum could name bytes that were never written. They are now read until they agree.

**A slowdown beside it.** A kernel puts off the acknowledgement of a lone packet for 40 ms, and the take's handover holds up snapshots and runs for that long.
Beside eight keep-alive takers that pause between takes, a scan's median was 42 ms, against 4 ms on 0.6.0. To list the tuples sooner would show every such take as in doubt for a moment.
So a small reply now goes as two packets, head and body, which TCP acknowledges once they are read.

**Tests.** `DeliveryTest.aResetIsNoAcknowledgement`, and `tools/bounds/cut-http-caller-leaves-tuple-in-doubt`.
