# A box missed an edge that crossed it

- **How it showed.** On a DIMACS grid, `/v1/roads` for a small box around the middle of an edge lacked that edge, so a click on the map page found nothing.
- **Cause.** A cell's stored box holds its own vertices, and on a map its loaded segments. An edge to another cell can leave it. So can an edge that traffic has added, on any graph.
- **Fix.** The search widens a child's box by the vertices of its boundary, where all such edges end. Widening the stored boxes in the loader would have mended neither stored graphs nor added edges.
- **Cost.** A search looks up the boundary of each child that it would have skipped. It has not been timed.
- **Test.** `AtlasTest.aSmallBoxShowsEachEdgeThatCrossesItEvenAnAddedOne`.
