# Measuring what a request takes

Memory had been mended route by route, each time with a multiple of the stored bytes. An outside test by a model then ended nodes in seven new ways. They had three causes.

## Records and JSON are not a multiple of their bytes

A seat in a `Map<String, Set<State>>` is stored in 6 bytes and takes about 330 as objects. No constant is right for both that and a `byte[]`.

So the codec now counts as it decodes (`Input.allocates`, `ObjectSizes`), and so do the JSON reader and writer. They tell a meter, which may throw. A node's meter is the request's `ReplyRoom`; a mirror just adds the counts up.
The old guess is still charged first, since it turns a crowd away before anything is decoded.

| Design | Why not, or why |
|---|---|
| Decode one tuple at a time while its JSON is written | JSON is as unbounded as records: one byte may be an enum's long name. Each verb would need a second, lazy form. |
| End a page where its room ends | Pages, polls, listings and takes each have their own cursor, and a new verb would forget. |
| Weigh by the thread's allocations | They count garbage, of which parsing makes far more than records. |
| **Refuse, and ask again for an eighth** | It lives in one place, `Rationing`, which already repeated a refused request. A take first gives its tuples back, or repeats under its key. |

The price is one wasted attempt for each page that does not fit the readers' room.

## A search without a key is as many calls as there are partitions

`Partitions` now charges every read that it sends (`OpenReads`), and a fan-out waits its turn as a whole.

- Charging each HTTP request for all partitions would have refused a thousand workers that wait for the same template, and share their peeks.
- Queueing single calls bounds nothing: 384,000 queued futures fill a small heap too.
- Charging a fan-out until its last answer would let one dead partition take the room of all spaces.

A waiter for whose peeks there is no room is looked for in turn (`LookingRound`), which is slower but refuses nobody.

## An order was found by fetching tuples

To learn which partition has the first match, a client fetched a whole tuple from each. A scan for no tuples now gets the first match's mark alone, and an ordered page asks so wherever a tuple is over that partition's share.
No format changed: 0.5.0 reads the request as one for a tuple, so the saving starts once the replica's node is upgraded.

## Tests

`EveryRouteOnASmallHeapTest` sends each route of a node dense, large or numerous inputs, alone and in a crowd, and fails for a route without a load. `ObjectSizesTest` compares the codec's count with what the JVM allocates.
