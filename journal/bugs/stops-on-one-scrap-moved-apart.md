# Two stops on one cut-off road were moved apart

- **Found by** reading the code, by a model.
- **How it showed.** A route ended with two stops on a one-way road that leaves the map. If any other stop had to move off a scrap, the first of the two moved to a through road, and their leg was far too long. The same held at the start.
- **Cause.** One flag for the whole route said whether stops move.
- **Fix.** A stop moves only if one of its own legs needs that, or a neighbour that its scrap joined it to has moved.
- **Cost.** None.
- **Test.** `OsrmTest.stopsThatTheirScrapJoinsStayThoughAnotherStopMoves`.
