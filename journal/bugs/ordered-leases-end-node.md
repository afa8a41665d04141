# Ordered leases of large jobs ended a node

- **Found by** an outside test under load, by a model.
- **How it showed.** 64 workers leased jobs of 500 KB with `order_by`, and the node that they asked, with a heap of 256 MB, ran out of memory.
- **Cause.** To choose a partition, each lease fetched a whole job from every one, uncharged. A take without an order did the same before it said "none".
- **Fix.** Partitions send only the first match's place. See [Measuring what a request takes](../measuring-what-a-request-takes.md).
- **Cost.** None.
- **Test.** `EveryRouteOnASmallHeapTest`, with its ordered leases.
