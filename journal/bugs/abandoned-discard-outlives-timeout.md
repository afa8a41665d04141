# An abandoned "discard all" went on past its timeout

- **Found by** an outside test of the clients, by a model.
- **How it showed.** A caller hung up on the discard of 60,000 parked tasks, in a space with slow runs. It deleted 100 tuples that were written 11 s later.
- **Cause.** Each page of 4,096 tasks had a new timeout, and none asked whether the caller still waited.
- **Fix.** Every copy of every page asks. For an HTTP caller that closed on purpose, no page sets out after the timeout. One deadline for all pages was rejected, since a caller that waits could then never discard so many.
- **Cost.** None.
- **Test.** `AbandonedChangesTest`, cases `RETRY`, `DISCARD` and `DISCARD_ALL`.
