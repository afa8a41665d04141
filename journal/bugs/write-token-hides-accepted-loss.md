# A feed's token could hide an accepted loss

- **Found by** an outside test on real processes, by a model.
- **How it showed.** After a loss, lookups got 503. A `write` token wrote a `BuildStart` with a late run at a node, and the damaged map was served.
- **Cause.** The table was open to writers, so that a service could add the row that a map of 0.4.0 lacks.
- **Fix.** It is closed. A service with a `write` token cannot deploy these rules anyway, and whoever can also adds the row. `Outpost` is closed too, since regional services have a member's key.
- **Cost.** None.
- **Test.** `OpenRecordsTest`.
