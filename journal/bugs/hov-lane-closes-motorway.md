# `hov=designated` closed a motorway that admits all cars

**Found by** an outside test of Meridian's maps, by a model.

**How it showed.** A motorway with one lane for full cars, and `motor_vehicle=yes`, was left out. The route took 173 s in place of 36.

**Cause.** Any of three `hov` keys could close the way, whatever the others said.

**Fix.** The most specific key decides, and an access key that names cars outranks plain `hov`.

**Cost.** A map must be released again to gain from it.

**Test.** `TagsTest.aWayIsOpenAsItsTagsSay`, which failed before the fix.
