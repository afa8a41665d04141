# Incidents filled the nodes, and could then not be ended

- **Found by** an outside test on real processes, by a model.
- **How it showed.** After five incidents of 100,000 edges, a node of 128 MB died or its run waited for ever. A larger node refused the deletes. A release beside many incidents could fill a node too.
- **Cause.** An incident was admitted by the size of its tuple, but its run stores several times that. A release counted only the next map's index.
- **Fix.** `IndexGrowth` counts an incident's blocks, as if all came to one node, so `GrowthBudget` answers 413 while there is still room for the ends. A release counts the listed incidents as well.
- **Cost.** Putting an incident asks the nodes for their room, and a large one waits for its turn among the services.
- **Test.** `RoomTest.incidentsAndTheirReleaseAreRefusedWhileTheyCanStillBeEnded`.
