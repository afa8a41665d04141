# The last lines against a full heap each had an exception

**Found by** a model that read the project's own list of [limits](../the-holder-charges.md#limits). None had been shown on real processes.

| Gap | Fix | Test |
|---|---|---|
| A follower counted an entry by its bytes, and tiny triggers take 25 times that or more. | Once 32 times its unapplied bytes would pass the line, it reads each entry and weighs its rows and tasks. | `EntryWeightsTest` |
| It took any entry that could not commit without it. | Not if its tuples would pass 84% of the heap. The group waits either way, but a node that has saved such an entry dies at every start. | `FullFollowerTest` |
| One task's grant was built whole before it was weighed, and made after 1.5 s however large. | It is built only as far as it may go: a quarter of the free room, and then half. After 10 s the task is parked. | `LargeLoansTest` |
| Each client with nothing unread got one large answer, so their sum had no bound. | Past a bound for all, nobody gets one, and those that have read nothing for 2 s are disconnected. Without that, a few stuck clients would shut all others out. | `UnreadAnswersTest` |
| A return of tuples in doubt passed on any node, though they gain tasks and indexes. | It is refused in the middle of the reserve. A discard always passes. | `TuplesInDoubtTest` |

**Cost.** A nearly full follower reads its entries once more, on its loop; that was not timed. A task that needs over half of a node's free memory is parked, where it might have got through.
