# Two reads of a table whose rows hold maps ended a node

- **Found by** an outside test of the clients, by a model.
- **How it showed.** Two clients read a table of 12 MB over HTTP, and a node with a heap of 512 MB ran out of memory.
- **Cause.** A page was charged four times its stored bytes. Its records took fifty times as much.
- **Fix.** Records and JSON are charged as they are made, and a page that does not fit is asked for again, shorter. Polls, takes, listings and the bodies of writes had the same gap. See [Measuring what a request takes](../measuring-what-a-request-takes.md).
- **Cost.** An addition for each decoded object, and a wasted attempt for a page that does not fit.
- **Test.** `EveryRouteOnASmallHeapTest`, with its dense inputs.
