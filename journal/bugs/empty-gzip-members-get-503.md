# A gzip body with thousands of empty members always got 503

- **Found by** an outside test of Meridian's service, by a model.
- **How it showed.** Two rows with 30,000 empty members between them, as `gzip >>` leaves in a spool file, got "the server ran out of memory" at every try.
- **Cause.** The JDK's `GZIPInputStream.read` calls itself after each member, and overflowed its stack.
- **Fix.** `GzipBody` turns that call into a loop. The library that Meridian reads files with would also do, but would add its jars to every node.
- **Cost.** None.
- **Test.** `GzipBodyTest.anyNumberOfEmptyMembersIsPassedOver`, which overflows without the fix.
