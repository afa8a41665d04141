# Cars passed a gate of 1.2 m

**Found by** an outside test of Meridian's maps and files, by a model.

**How it showed.** A route went through `barrier=gate, width=1.2`. The same tester saw that `access=no` with
`motor_vehicle:lanes=yes|no` was closed, against the manual.

**Cause.** `width` was judged only on ways. Lanes were read only after the keys without lanes had left a way open, so they could
close it but never open it.

**Fix.** `Barriers` judges the width of any barrier. On other nodes a width describes a hump or a crossing, and is still ignored.
A more specific mode's lanes now decide before a more general key.

**Cost.** The map must be loaded again.

**Test.** `TagsTest`, both of its tables of access.
