# An `only_*` turn into a closed road banned every way on

**Found by** an outside test of Meridian's maps, by a model.

**How it showed.** An `only_right_turn` led into a road under construction. No route left the street before it.

**Cause.** A way that is closed to cars looked like one beyond the extract, where the other turns must stay banned.

**Fix.** The second pass notes which of these ways the file has. A restriction that leads only to ways that are there and closed is left out, and counted.

**Cost.** A set with the id of each such way, while a map is read. A map must be released again to gain from it.

**Test.** `MapFilesTest.whatCannotBeObeyedOrReadBansNothingAndIsCounted`, which failed before the fix.
