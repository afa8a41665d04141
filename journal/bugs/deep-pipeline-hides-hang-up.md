# Waits behind 256 pipelined requests outlive their callers (open)

**Found** by an outside test of the clients, by a model.

**It shows** when a client pipelines 300 long polls on a connection, and exits. The connection and its memory stay until the polls end.

**Cause.** `Conversation.pushBack` stops reading at 256 requests, so the end of the stream is not seen.

**Not tried.** Reading on would need a bound of its own, and a deeper pipeline would hide behind that one.

**Test.** `tools/known-issues/deep-pipeline-hides-hang-up.py`, which is expected to fail.
