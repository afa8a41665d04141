# A mirror of 16 MiB held 219 MiB

- **Found by** an outside test of the clients, by a model.
- **How it showed.** Rows had a map of 300 entries. The mirror reported 12 MiB and evicted nothing, and a client with a heap of 128 MB ran out of memory.
- **Cause.** A mirror holds records, but weighed their stored bytes.
- **Fix.** It adds what the codec has counted. A query's pages are weighed alike, and end early if their records are large. See [Measuring what a request takes](../measuring-what-a-request-takes.md).
- **Cost.** A budget holds fewer rows that have strings or collections. In the same case the mirror now reports 15 MiB, and the heap grows by 14.
- **Test.** `KeyRowsTest.rowsWeighWhatTheirRecordsTake`, and `ObjectSizesTest`.
