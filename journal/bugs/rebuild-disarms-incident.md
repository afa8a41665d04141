# After a rebuild, an incident no longer closed an edge that traffic added

- **Found by** an outside test of Meridian's feeds, by a model.
- **How it showed.** An incident named an added edge, which was then reset. After `load --replace` without a file, the edge was added again, and routes took it.
- **Cause.** A cell learns the new names only of far vertices that an edge joins to it, so it could not forward the block of an absent edge.
- **Fix.** That of [the restored road](listed-incident-closes-nothing.md). A block is now made for every pair of ids that the new map has, with or without an edge.
- **Cost.** None beyond that.
- **Test.** `RandomReleasesTest` adds every missing edge after each release, one of which has no file.
