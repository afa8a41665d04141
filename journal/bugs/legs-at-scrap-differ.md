# A leg to a stop that cannot be left differs from the table

**Open, and no answer can mend it.** **Found by** a reading of the project's own records, and then shown by an outside test, by a model. `tools/known-issues/legs-at-scrap-differ.py` shows it.

**How it shows.** A stop lies on a one-way road that leaves the map. The table gives 158 s for the trip there, and the route's leg takes 58 s.

**Cause.** The table's trip to the stop ends on that road, and its trip from the stop starts at the nearest connected road. A route needs one point for both, so it moves the stop, and its `waypoints` say where.

**Why it stays.** No drive has both of the table's times, since no road leads from the end of the one trip to the start of the other.

| Design | What it breaks |
|---|---|
| Give each leg the table's ends | The route jumps at the stop, so its geometry and steps cannot be driven. |
| Move such places in tables too | A cell no longer equals the route between its two places, and gives 58 s for a trip that takes 158 s. |
| Answer `NoRoute` | One stop near the map's edge fails a whole tour. |
