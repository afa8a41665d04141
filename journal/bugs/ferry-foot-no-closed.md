# `foot=no` closed a ferry to cars

**Found by** an outside test of Meridian's maps and files, by a model.

**How it showed.** There was no route over `route=ferry, foot=no` or `route=shuttle_train, bicycle=no`, and the load called them
ferries for passengers.

**Cause.** `CarProfile` took the presence of `foot` or `bicycle` for a list of passengers, whatever the value.

**Fix.** Only a value other than `no` lists a passenger. `foot=yes` with `access=yes` stays closed: it names no vehicle, and a car
sent to a passenger ferry is the worse mistake.

**Cost.** The map must be loaded again.

**Test.** `TagsTest.aWayIsOpenAsItsTagsSay`.
