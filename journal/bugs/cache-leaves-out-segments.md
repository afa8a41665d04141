# A service's cache left out what searches add to it

- **Found by** the project's own records. A model that read them for 0.7.0 ruled it a crash.
- **How it showed.** After searches by position, a service held 3.5 MB beside a cache of 58 that counted none of it.
- **Cause.** A mirror weighed rows, and not the digests that are made from them. Segment indexes, plans of climbs and kept lengths grow inside digests. The lengths took a 48th of the heap again for each profile.
- **Fix.** A `GrowingDigest` tells its mirror what it has added. That counts towards the bound while the mirror keeps it, and is evicted with its rows. Each profile's lengths keep to a sixteenth of its share.
- **Test.** `MapsHeapTest.theCacheCountsTheIndexesThatSearchesByPositionMake`.
- **Cost.** A lock when an index or a plan is made, and when a length fills an empty slot. Reads are as they were. A cache that was nearly full now evicts sooner.
