# Many explains at once ended a node

- **Found by** an outside test under load, by a model.
- **How it showed.** 64 clients asked to explain a bag of tuples of 1 MB. A node with a heap of 256 MB ran out of memory, once on both nodes that were not asked.
- **Cause.** A leader answers with up to 4 MiB, and the asker charged that only on arrival.
- **Fix.** A listing sets room aside before it asks, so a small node asks for two at a time. The request has no field for a limit in bytes, and one would have protected nobody until `cluster finalize`.
- **Cost.** A short listing may wait behind large replies.
- **Test.** `EveryRouteOnASmallHeapTest`, with its explains and parked tasks.
