# Ordered pages repeated tuples across a deploy

A plain bag breaks ties in [a sorted index](../secondary-indexes.md) by arrival, and a merged bag by a hash. Each page took that choice from the newest program, although its cursor and snapshot were older.
When a deploy added a merge between two pages, a scan of 100 tuples with one value gave 150. The opposite deploy broke the scan too.

The last bit of a mark now says how its ties were broken, and the next page follows that. Letting the cursor expire would have needed the same bit, and a field in the cursor would have changed a released format.
