# A Kafka request of Meridian's is one task

## The problem

A request's rows lie in many partitions, and its feed's end in one more. 0.6.0 wrote an offer, the rows and the end in turn, and left the gaps to the idempotency key, which lasts ten minutes.
A service that died between rows and end, with a successor that came later, applied the request again. A late write of an end could also lower it, since that was a plain table.

## Options

All were weighed on paper, and the last was built.

| Option | Verdict |
|---|---|
| Append, as `kafka in` does | It keeps the true order and waits for no run. But a request that is saved in part can be finished only in its map's names, and a release takes those away. |
| A mark at each cell | Every repair would pay for one more input. |
| One task beside the catalog | Atomic, but all Kafka's rows would pass the coordinator's partition. |
| **One task at a key of the feed's own** | Chosen. |

`Consignment` holds a request's changes and its end. Its rule reads the catalog from wherever that lies, so only that small row travels. It raises the `FeedMark` and emits the changes, if the mark was lower and the served map has their cells.
In a space that was loaded with tiers, feeds spread over the first tier. Without, they share the first 32nd of the partitions, as doors do, since tiers may be added in place.

The changes go through doors if a service's would. A partition admits its clients' writes before it accepts a chunk, so they stay behind all that was acknowledged earlier.

A request whose rows are all rejected moves no mark. It names no cell, so the rule could not tell that the next map must judge it again.

## The reply waits for the run

A write that is acknowledged after a consignment, but joins the same run, reaches its cell first. The older row would then undo it. So the service replies only when the run has ended, and reads the mark to be sure that the task ran.

I had hoped to end `kafka-traffic-waits-for-runs` with this. The witness no longer waits for a run, since a rule takes the maximum. But the request now does, and a reader that sent ahead of its replies would only make it worse:
during a stall all its rows would join one run, and undo a closure that an operator wrote minutes after them. Keeping the true order needs the rows to be written at their cells, which is the first option.

## Across the upgrade

On 0.6.0's rules the service writes in steps as before. Afterwards a feed has come as far as the higher of its `FeedEnd` and its `FeedMark`.
A request that was begun in steps has used its key for other tuples, so the consignment is refused, and the service finishes it in steps.

A request that went past the mark would apply whole. So a successor also ends a batch at the mark, and a reader that splits a request of unknown outcome ends the last part where that did.
