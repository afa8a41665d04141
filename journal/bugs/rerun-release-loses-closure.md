# A release that was run again lost a closure

- **Who found it.** A tester of 0.8.0, a model.
- **How it showed.** A closed road passed from the car to the truck. The loader was killed between their maps, and after the repeat the road was open.
- **Cause.** Each command first forgot the roads that no map had. It did so on purpose: rows for such a road were rejected, so a map that brought it back would have revived a closure that had ended.
- **Fix.** The `Round` lists the maps that it is to replace. If only some have switched, the next command takes the rest over, and forgets nothing until they have. Meanwhile rows for such a road are accepted, which removes the reason to forget. Telling a repeat by its file's digest would have lost the closure to a corrected file, or to a way back. A load of a new profile no longer ends the round of a release that is running.
- **Test.** `RoadsByPlaceTest.aRoadThatIsBetweenTwoMapsKeepsItsTrafficAndTakesRows`, and its random releases now lose their loader between the maps.
- **Cost.** It waits for finalize. A speed that names a way cannot reach such a road, since no map has the way. My first version let the repeat of a rejected row apply later, which the random releases caught. Now a row passes over a road that was written after its first try. A fresh seed then showed that 0.7.0's roads have no run of writing, so that try must also be younger than the round. So a repeat can call it rejected although it applied.
