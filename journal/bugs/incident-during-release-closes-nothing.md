# An incident on a trucks' road closed nothing if a release was opening that road to cars

- **Who found it.** An outside tester of 0.7.0, a model.
- **How it showed.** Car and truck drove through 15 of 177 acknowledged incidents.
- **Cause.** The loader made blocks for the incidents that it saw, and left later ones to the old cells, which lacked their vertices.
- **Fix.** The step that gives gained roads their traffic also restates such incidents, and writers and lookups wait for it. The loader does the same when it settles the switch, which is all that 0.7.0's rules allow.
- **Test.** `RoadsByPlaceTest.confirmedTrafficStaysWithItsRoad`, which puts incidents just before each switch.
