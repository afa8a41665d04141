# A slow constructor let abandoned writes and drops pile up

- **Found by** an outside test of the clients, by a model.
- **How it showed.** A record's pattern took 5 s over a small body. Writes and a drop that were sent to that node meanwhile, and given up, then undid 8 of 8 later writes and deleted a newer space.
- **Cause.** The constructor ran on an HTTP thread, and only pauses of the whole process counted as delays.
- **Fix.** Each thread dates its own sockets, and a change that is under way sends no copy while its caller's socket goes unwatched. See [Callers that have left](../callers-that-have-left.md).
- **Cost.** The constructor still holds up that thread's other connections. Moving it would have mended one cause of delay among many.
- **Test.** `CallersThatLeaveTest`, case `BUSY_THREAD`, which fails without the fix.
