# Four listings of parked tasks ended a node

- **Found by** an outside test of overload, by a model.
- **It showed** with 1,500 parked tuples of 100 KB on 48 partitions, and four callers of `GET /parked`. `explain` did the same.
- **Cause.** Every partition was asked for the whole count at once, and nothing was charged.
- **Fix.** [Room before a reply](../room-before-a-reply.md): only partitions that have any are asked, in turn, until a page is full.
- **Cost.** Over HTTP a list of large tuples may be shorter than asked; `total` says how many there are.
- **Test.** `CrowdsOfCallersTest.parkedTasksAreListedAndExplained`.
