# A closure stranded a car that a restriction sent toward it

- **Found by** an outside test of routing, by a model.
- **How it showed.** `only_right_turn` leads into a side street, whose far end is then closed. A trip that needs to turn round in that street became unreachable.
- **Cause.** The loader decided once where a detouring car may turn round. Its copies had no edge back in mid-road.
- **Fix.** The loader reserves an absent edge from each such copy to the node's copy without a past, in the same phase of zones. When the copy's edge ahead closes or opens, its cell tells the node's home,
  where `Turnarounds` opens or closes the reserved edge by an ordinary row, in the same run. Rows, speeds, incidents, their ends and releases all set edges in one place, so all of them do this, and every kind of lookup sees it.
- **Stored data.** A cell could always hold an absent edge, and the rules of 0.5.0 leave it so. A map that an earlier release loaded has no such edges until `meridian load --replace`.
- **Cost.** An edge for each of those copies, and two more tasks when a segment ahead of one closes or opens. Each change of a weight is checked for its sign. None of this has been timed.
- **Designs that fail.**
  - An edge back that is always open lets every car swing round just after a banned turn.
  - An edge back at the cost of a zone's crossing is refused between places of one network, and tables could not tell the two apart.
  - A second search after a failed one mends routes, but not origins, reach sets or isochrones.
  - The service could add the edge back with each closure. But an incident's end or a speed's expiry needs no service, and would leave it open.
- **Tests.** `SmallMapsTest.aCarThatARestrictionSendsTowardAClosureTurnsRoundThere`. The reference searches of `RandomMapsTest` and `FewestZonesTest` had the same fault, and now turn round at closures too.
