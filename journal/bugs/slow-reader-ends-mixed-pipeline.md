# A client that leaves replies unread loses a pipeline with writes (open)

**Found** by an outside check of [an earlier fix](slow-reader-ends-read-pipeline.md), by a model. 0.5.0 serves it.

**It shows** when a client pipelines 30,000 requests, of which each hundredth is a write, and leaves the replies unread for 6 s. One request gets 429, and the connection closes.

**Cause.** Nothing has shown the client for over 2 s, so the next write waits until the socket has been read to its end. That is more than the server has room for.

**Why it stays.** A client that closed its sending side in those seconds [looks the same](probe-hides-half-close.md) until then. Taking its reading of replies as proof would let its writes overwrite later ones, which is worse than a refusal. Holding the unread requests as bytes, and not parsed, would make the room go about fifteen times as far. That was not tried.

**Test.** `tools/known-issues/slow-reader-ends-mixed-pipeline.py`.
