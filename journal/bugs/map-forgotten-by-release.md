# A release without a file turned a map into a DIMACS graph

**Found by** an outside test of Meridian's maps and files, by a model.

**How it showed.** Positions snapped to nodes instead of roads, and rows for no segment added edges.

**Cause.** A map with no split node was read back without its mark.

**Fix.** It is read back as a map in which each node is one vertex.

**Cost.** None.

**Test.** `ReleaseTest.aMapThatIsReadBackStaysAMap`.
