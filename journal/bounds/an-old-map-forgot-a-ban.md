# An old map cannot say where turning round is banned

A map of 0.5.0 gives a car that a restriction has sent along a road a copy of each node, with no edge back. A `no_u_turn` in the middle of that road makes the same copy.
So two files, one with that ban and one without, can be stored alike. At a closure the first must strand the car, and the second must let it turn. Whatever is done with the stored map is wrong for one.

| Try at refuting it | Why it fails |
|---|---|
| Never turn there | That is [the bug](../bugs/early-closure-still-strands.md) of 0.5.0, on every detour. A ban in mid-road is far rarer. |
| Answer 409 at such a closure | It refuses the common case to be safe in the rare one, and leaves tables and reach sets to be judged too. |
| Read the ban from the file | That is a release of the map, which the upgrade page asks for. |

This comes from reading the two loaders. No such pair of files was loaded.
