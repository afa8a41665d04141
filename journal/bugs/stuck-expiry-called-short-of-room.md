# A row that could not expire made status say "short of room"

- **Found by** an outside tester of 0.7.0, a model.
- **How it showed.** After a rollback one row could not move. Status said that an almost empty space made no progress and was short of room, and no alert fired. 200,000 such rows kept a node at 1.4 to 1.8 cores.
- **Cause.** A partition had one string for all its stalls, and the node filed each as a lack of room. Every walk tried every failed row.
- **Fix.** A partition now tells apart what lacks room and what needs its operator. The second also has a revision that is refused after an accepted loss. It raises `NodeSick`, and leaves the node ready, or a rolling restart would wait for it. Failed rows [rest](looping-expiry-stops-space.md).
- **Test.** `RowExpiryTest.aRowThatCannotMoveStaysAndIsNamed`.
- **Cost.** The node's status tells the kinds apart by a line's first words, since a new field would have had to wait for level 8.
