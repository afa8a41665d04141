# Requests behind a deep pipeline outlived their callers

- **Found by** an outside test of the clients, by a model.
- **How it showed.** A client pipelined 300 long polls and exited, and its connection and memory stayed until the polls ended. A later test showed worse: 300 writes behind one poll undid a write that was made 10 s after the hang-up, and 20,000 waiting takes consumed a tuple for nobody.
- **Cause.** `Conversation` stopped reading at 256 requests, so the end of the stream was not seen.
- **Fix.** Once a request has waited for 0.2 s, the server reads on. What has no room is refused and skipped, so no pipeline is deep enough to hide behind that bound, which was the fear that first left this open. See [Callers that have left](../callers-that-have-left.md).
- **Cost.** A client that is thousands of requests ahead when one of them waits for over a second gets 429, and must send the rest again.
- **Test.** `CallersThatLeaveTest`, case `DEEP_PIPELINE`, and two cases of `PresenceTest` fail without the fix.
