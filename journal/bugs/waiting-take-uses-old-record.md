# A take that waited across a deploy handed over other data

- **Found by** an outside test of the clients, by a model.
- **It showed** when a deploy lifted a constructor's cap. A take, lease or poll that had begun before gave `cents: 100` for a stored 5000, and the tuple was gone. So did a take at a node that had been paused. An added field could be lost too.
- **Cause.** The client decoded with the last program that it had loaded, and turned to a newer one only if the record encoded shorter than the tuple. Replies to takes and polls named no revision.
- **Fix.** `Typing.decodeWhole` first loads the newest revision that a partition has named. Events name one. A take's reply is stored, so its form stays: the take names a revision, and a partition that is past it answers `Redate` with its own.
- **Cost.** One more round trip for a client's first take after a deploy, and a few bytes in each take and poll. The protocol changed. Not measured.
- **Test.** `MissedConstructorsTest.aTake`, `aLeaseThatWaits` and `aPollThatWaits`.
