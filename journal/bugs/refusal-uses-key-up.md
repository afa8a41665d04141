# A refusal used a request's idempotency key up

- **Seen** once in the outside check. An incident's `PUT` with a `ttl` met an outage, and its 372 later repeats got "used for a different request".
- **Shown** on real processes by pausing a lone node for 35 s during the attempts. Pauses of up to 18 s, and a restart, did not show it: the question for room must time out, and the write after it must not.
- **Cause.** A request gets no room if the nodes are full, or if none says what it has. It may be a repeat, so `Recall` sends its tuples as a write that every partition refuses unless it has them already.
  That write notes the key's first use like any other. But `Recall` made it itself, without the fingerprint by which a request with a `ttl` is known, since each attempt has another deadline. It needs a space past its first revision.
- **The kind.** `Recall` also left out a feed's `Consignment`, and its `sent_at`. And the other way round, a saved request with a `ttl` was refused when it was repeated without room.
- **Fix.** The fence is now a property of the handle (`AsyncSpace.writingUpTo`), so `Recall` uses the request's own saver, and has none of its own.
- **Considered.** Having a fenced write note no use. That mends only the first half.
- **Wrong guess.** That the fingerprint depended on the time or the map. It has only the path, the parameters and the body. No other request's tuples depend on the time, and each map has its own keys.
- **Test.** `RoomTest.aRequestWithATtlIsKnownByItsKeyWithRoomAndWithout`.
