# A scan had a later write without an earlier one that was given up

- **Found by** a reading of the project's own records, by a model, which then showed it on real processes.
- **How it showed.** A link dropped packets as a scan began. A write timed out, and the next went to another partition. The scan had only the second, and the next scan had both.
- **Cause.** A partition that had made its cut applied writes, and kept only their answers. A caller that gives up needs no answer to go on.
- **Fix.** `WriteOrder` keeps the change itself until the cut has passed. By then a copy that was given up has expired. [The order of writes](../the-order-of-writes.md) has the design.
- **Cost.** A write that arrives during a cut commits after it, and no longer beside it. That is on Meridian's main path.
- **Test.** `WriteOrderTest.aWriteThatWasGivenUp…`.
