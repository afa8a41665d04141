# A second reading of six bounds

A model that had written neither the proofs nor the list of faults that disputes them tried to refute each. All six stand, and each is in [the known issues](../../docs/known-issues.md) under its true kind.

| Bound | The try | Why it fails |
|---|---|---|
| [An HTTP taker that dies](a-taker-that-dies.md) after its kernel has acknowledged the reply loses the tuple. | A socket that is closed with unread bytes sends a reset, so list the tuple on a reset. | It only narrows the window. A taker that has read the reply and then dies closes cleanly, and one that is paused or loses power sends nothing. Pools and balancers reset sound connections, so delivered tuples would be listed and returned. A confirmation of the taker's own moves the same window to just after it. One that follows the work is a lease. |
| [A write whose caller left](a-call-without-a-reply.md) can land after a later one. | Have the leader ask whether the caller is still there. | The caller can leave just after it has answered. Only a later write that names the earlier call, or a condition on the row, can shut it out, and both need the caller to say so. |
| An HTTP write that a proxy holds can do the same, and apply twice after ten minutes. | Date the request by its `Date` header, or keep keys for ever. | Clients send no date, and a held request has the bytes of a new one. Keys that never end need memory without bound, and would still not stop a first arrival that is late. |
| [Triggers at a key can pass each other](order-without-room.md) in a burst or without room. | Keep order unless the program has a cycle. | A rule's outputs are not declared, so a cycle shows only when it runs. Even without one, in a full space only a younger task may be able to make room for the older, so strict order stops what could have finished. |
| [An accepted loss can undo a revocation](an-accepted-loss-undoes-revocations.md). | Suspend all named tokens after such a loss. | That keeps no revocation. It ends every client in the middle of a recovery, for a token whose `revoke` either said that it had failed, or is missing from every folder that is left. |
| A call with a new idempotency key waits for the key's home. | Note the key only at the partitions that the call needs. | Two calls with one key may need disjoint partitions. If each goes on while the other's are down, neither can see the other. So one partition, or a majority of some set, must hear of every use. |
