# A taker that dies after it has the tuple loses it

Two known issues said that a dead taker, or a dead node that took for HTTP callers, loses tuples. Most of that was no bound: such tuples are now [kept in doubt](../tuples-in-doubt.md). Two things remain.

**Nobody but the taker can say whether a listed tuple arrived.** In one history the reply reaches the caller, and its process dies before it says so. In the other it dies a moment sooner.
The cluster gets the same messages in both. To return the tuple is wrong in the first, and to forget it in the second, so an operator must look at the taker's own records.

**A confirmed tuple is the taker's.** If it dies before it has done anything with it, the work is lost. Over HTTP the taker is whatever ends the TCP connection, so a reply that a proxy or the caller's kernel has accepted counts as delivered.

| Try at refuting it | Why it fails |
|---|---|
| Confirm later, once the work is done | That is a lease, which exists, and repeats the work if only the confirmation is lost. |
| Confirm before the caller gets the tuple | A death in between then loses a tuple that is not even listed. |
| Keep confirmed tuples for a while too | Every take would be listed, and the list would say nothing. |

`tools/bounds/dead-taker-leaves-tuple-in-doubt` and its two neighbours kill real takers and nodes, or drop a reply, and find each tuple with its taker, in the space or in the list. With `CONTROL=1` they do not look at the list, and miss some.
