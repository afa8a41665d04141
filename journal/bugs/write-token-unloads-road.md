# A feed's token could remove a road from the map

- **Found by** an outside test on real processes, by a model.
- **How it showed.** A `Change` with the weight -4, posted at a node, removed a road so that no `reset` brought it back.
- **Cause.** That weight is the loader's instruction to unload an edge, and it travelled in the type that feeds write.
- **Fix.** It counts only in an `Unloading`, which needs `admin`. A loader that began on the rules of 0.5.0 sends both forms if those are replaced meanwhile.
- **Cost.** None.
- **Test.** `RebuildTest.onlyALoaderUnloadsAnEdge`.
- **Open.** The rules' own instructions share that type too, so a handmade tuple can block an edge without an incident, or fail a cell's task. Ending that takes a limit on writers that can look at values.
