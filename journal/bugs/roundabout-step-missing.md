# Roads that shared a roundabout's node were miscounted

- **Found by** an outside test of routing, by a model.
- **How it showed.** Exits 1 to 4 were told as no roundabout, and then exits 1, 1 and 2. A leg that began on a roundabout had no exit number.
- **Cause.** A roundabout was seen only if one of its segments was driven, and its nodes were counted in place of its exits.
- **Fix.** `Roundabouts` counts roads by their angles, from the entry to the exit. See [the design](../directions-that-can-be-followed.md).
- **Cost.** A `roundabout` step can have no length.
- **Test.** `RandomJunctionsTest.aRoundaboutsExitsCountByRoadsHoweverTheyShareItsNodes`.
