# A closure strands a car that a restriction sends toward it

- **Found by** an outside test of routing, by a model.
- **How it shows.** `only_right_turn` leads into a side street, whose far end is then closed. A trip that needs to turn round in that street becomes unreachable.
- **Cause.** The loader decides once where a detouring car may turn round. Its copies have no edge back in mid-road.
- **Open.** No fix has been built. A closure only removes edges, so no loaded edge can appear with one. These were considered:
  - An edge back that is always open lets every car swing round just after a banned turn.
  - An edge back at the cost of a zone's crossing is refused between places of one network, and tables could not tell the two apart.
  - A second search after a failed one mends routes, but not origins, reach sets or isochrones.
  - The service could add the edge back with each closure. But an incident's end or a speed's expiry needs no service, and would leave it open.
  - The rules could open an edge back whenever they close the segment ahead. That is exact. It needs a new stored link between the two edges, which rows, incidents and releases must all follow.
- **Test.** `SmallMapsTest.aClosureStillStrandsACarThatARestrictionSendsTowardIt` asserts that the bug still shows.
