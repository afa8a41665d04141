# Room before a reply

A reply was charged once it existed, and its bounds were for one partition or one connection, so they multiplied.
Outside tests ended nodes in three ways, all inside the quota: [many large takes](bugs/known-C4.md), [a listing](bugs/list-parked.md)
and [pipelined requests](bugs/pipelined.md).

**Invariant.** No call fetches more than it has room for, however many partitions it asks.

| Where | Now |
|---|---|
| A take looks for a partition with matches | The peek is *bare*: it gives places, not bytes. It used to fetch eight whole tuples from every partition, only to count them. |
| A leader serves takes | A batch ends after replies of a 128th of the node's free account, and at least 64 KiB. Each reply is stored and logged on every replica. |
| An HTTP node sends a take | It first sets aside an eighth of what is free in the upper half of the readers' room, or nothing for 4 KiB. The partition keeps strictly to that. If the first tuple is larger it says so, takes nothing, and the node asks again once it has that much. |
| `parked` and `explain` | All partitions are asked whether they have any. Those that do are then asked one by one, until the count or a page is full. |
| A watch is polled over HTTP | Each partition gets its share of a page. |
| A request waits behind others | Its head counts against a sixteenth of the account, and it waits only for the last change before it, not for all. |

## Rejected, on paper

- **Reserving the largest reply for each take.** A few takes that wait for a lost partition would hold the whole room. Guesses stop at half of it.
- **Learning the usual size of a tuple.** The first burst is the one that kills, and nothing is known then.
- **To stop reading a connection that has no room to pipeline.** The end of its stream would lie unread, so a waiting take would not see that its caller has gone.
- **A peek as the first round of `explain`.** That was built. A peek queues for a reserved key, and a key that is stuck is when one wants an explanation.

## What is left

A partition always gives one tuple, so a poll of 1,000 partitions may bring 1,000. A Java client is its own judge of how much it takes at once.

## Cost

A take over HTTP may bring fewer tuples than before, and one whose first tuple is over its share costs a second commit. `parked` and `explain`
take a round trip for each partition that they list. A deep pipeline on a small node can get 429. Speed was not measured.
