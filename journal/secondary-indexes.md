# Secondary indexes

**Problem.** A search by a field [scans](searching-by-field.md): 286 ms for one customer's orders among ten million, on four cores. Nothing could be read in order.
A trial back end for fleet dispatch needed two copied tables and a rule to keep them, for two lists of orders.

The design has one rule: an index changes no answer, only its cost. So a half-built index, an older snapshot and a deploy between two pages need no protocol, and a scan is the test's oracle.

## Choices

Only the chosen options were built.

| Question | Choice | What the others would do |
|---|---|---|
| Where does an entry lie? | In its tuple's partition. | Placed by value, a search would ask one partition, but each change would be a transaction over two. |
| What holds entries? | Rows of the store, so that the log, checkpoints, snapshots and the count of old states need no new code. | A tree that each replica derives would save bytes in the log and could sort strings. It would need its own freezing and counting, and a rebuild at each start. |
| Which tree? | The first, at negative keys. | All numbers up to 1,035 belong to types. A tree after those would make each fork copy 20 KB of arrays. |
| Who keeps them up? | An observer of the store. | Tuples are stored from more than a dozen places. Comparing states as an entry is proposed would hide a batch's own tuples from its takes, and a waiting read would miss them. |
| Where does a value come from? | The tuple's bytes, by a stored description of the fields. | A function of the program's could fail, loop or change in a deploy, and a leader that lacks the program must still change tuples. The price is that a field which its constructor tidies is refused. |
| What is an entry's key? | A hash of the `on` values, and then 128 bits of place. The row lists the tuples there. | The store's keys are three longs. Longer ones would slow every tree. So strings cannot be sorted, and each tuple that is found is tested again. |
| What is the order without `sortedBy`? | That of a scan. | Any other would make a cursor mean different things before and after the build. |
| And among equal values? | Arrival in a plain bag, and otherwise a hash. | By hash alone, an unlucky job would starve in a queue with a standing backlog. |
| How does a range travel? | As the value of a reserved field of the filter. | Six released requests and a stored watch hold a filter, and each would have needed a twin. |
| An order without a ready index? | A reader sorts, keeping a few thousand positions in each pass. A leader refuses above 20,000 tuples. | Refusing reads would fail in an older snapshot for good. A leader that sorted a million tuples for each take would starve the build. |

A tuple's place and a second hash make a *mark*, which clients compute too. So a page of a merge over all partitions has the same small cursor as any other.

## What went wrong

- The observer first read rows where they lie. A reader's thread adds late chunks to a snapshot while the leader [patches the same arrays](a-journal-of-patches.md), so it could have filed a value from the future.
  This was found by reading, since the simulator has one thread. Now only a patch reads in place.
- A boxed `Long` was read as eight bytes in a tuple of fixed widths, where it is a varying integer. `IndexKeysTest` found it.
- A write that waits for a run was weighed as 120 bytes a tuple. With eight indexes one large write put 9.1 MB on a node with a budget of 6.3. Its entries are now weighed too.
- A restore bounded its pieces by the size of the whole first tree, which entries now fill. It adds up the pieces instead.
- The simulator demanded the same bytes from every replica. During a deploy, one searched by an index while another scanned, and both found the same three tuples. Only the first knew that no more followed.
  The check now follows the other's cursor, and demands that it leads to nothing. Making a scan look ahead for its next match would have slowed every full page.

## Measured

Ten million orders of four fields, 12 partitions, three nodes of 3,100 MB and one client, all on four cores that other work shared. The machine's load was 13 to 44.
One call was made at a time, for random values, after twice as many to warm up. Java's pages were checked against the generator. Times are in ms.

| | Calls | p50 | p99 | Second run |
|---|--:|--:|--:|---|
| A count of all, which reads no tuple | 1,000 | 6.8 | 21 | 3.7, 9.6 before the build; 7.4, 13 after |
| A customer's 20 orders, by a scan | 15 | 286 | 1,218 | |
| The same by an index | 1,000 | 6.4 | 14 | |
| over HTTP | 1,000 | 8.8 | 19 | |
| counted | 500 | 6.1 | 14 | |
| one taken and written back | 500 | 4.2 | 13 | |
| The first 100 of a status from some time on | 1,000 | 8.7 | 28 | 7.9, 14 |
| over HTTP, descending | 1,000 | 12.0 | 18 | 13.6, 21 |
| A range of just 100, which needs no pin | 1,000 | 7.0 | 14 | 6.4, 12 |
| The first in order, taken and written back | 500 | 7.7 | 12 | |
| A count of 2.5 million by the sorted index | 3 | 819 | | |
| The same by a scan of all | 3 | 271 | | |

**The target of 5 ms for a first page was missed here.** A page costs about what a count of nothing does, so the time is in closing a version and asking twelve partitions, and not in the index.
A later run on eight shared cores, at a load of 60 to 137, missed it too. A customer's orders took 8.1 ms (p99 19) beside 8.2 (18) for the count, and 299 by a scan.
The first 100 in an order took 16.9 (30) beside 12.7 (25), and a range of 100 took 13.4 (31). The two builds took 63 and 56 s, beside writes with a p99 of 134 and 38 ms and a worst of 1,475 and 1,730.
It has not been run on quiet cores, where [a version took about 3 ms](searching-by-field.md#what-was-left).

One index took the space from 517 to 976 MB. Changing the indexed field of 500,000 rows, twice, took the nodes 4.1 and 5.5 s of processor time without an index, 14.8 and 17.4 with the unsorted one,
and 12.3 and 16.8 with the sorted one. Each change touches three random leaves in place of one.

| Building the sorted index | Time, s | Another client's writes | p50 | p99 | Worst |
|---|--:|--:|--:|--:|--:|
| Each leader works 4 ms and rests 1 | 37 | 2,678 | 1.0 | 223 | 2,650 |
| The same, for the unsorted index | 45 | 2,059 | 2.0 | 344 | 1,533 |
| **A node's replicas share one core** | 59 | 10,436 | 1.3 | 90 | 872 |

Dropping an index took 5.5 s without that rest. The worst writes were not profiled; pauses of the collector are the likely cause.

## Left

- Sorting a partition's entries before filing them would make a build append, in place of copying a leaf for each tuple.
- A count could skip the tuples where the range alone decides.
- Nothing shows how far a build has come, unless it lacks room.
