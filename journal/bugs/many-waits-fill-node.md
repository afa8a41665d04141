# Waiting reads, explains and idle connections had no bound for the node

- **Found by** a model, by reading. None was seen to end a process.
- **Cause.** Each leader bounded its own waiting reads, at 100 bytes each beside the request, and a node has many leaders. An unfinished `explain` kept its finds uncounted. And Netty's decoder keeps a buffer as long as its connection's longest line.
- **Fix.** `SearchRoom` holds both kinds of search to an eighth of the account. A read is refused as busy only after it has looked, so its client's retries still find a match. A decoder that has read a long head is replaced between requests.
- **On the way.** With the old check, which refused a read before it looked, `ManyWaitersTest` failed.
- **Cost.** Waiters past the bound poll.
- **Test.** `ManyWaitersTest` and `RepeatedHeadersDecoderTest`. The bound on explains has no test.
