# A feed's token could remove a road from the map

- **Found by** an outside test on real processes, by a model.
- **How it showed.** A `Change` with the weight -4, posted at a node, removed a road so that no `reset` brought it back.
- **Cause.** That weight is the loader's instruction to unload an edge, and it travelled in the type that feeds write.
- **Fix.** It counts only in an `Unloading`, which needs `admin`. A loader that began on the rules of 0.5.0 sends both forms if those are replaced meanwhile. The rules' own instructions share that type too, and could block an edge without an incident. So a record can now say which of its values are open to writers (`OpenToWriters.Partly`), and nodes refuse all but the `FeedForms`.
- **Cost.** A client and a leader each look once more at the rows of a `write` token.
- **Test.** `RebuildTest.onlyALoaderUnloadsAnEdge`, `OpenRecordsTest`, and `RolesTest` for what must still pass.
- **Open.** A tuple alone does not show whether its vertices exist. By the code, a row that names one that does not fails a cell's task, which stops lookups until a rebuild.
