# Splitting the flat packages

**Problem.** Between modules a newcomer found their way, and within four of them not: `client` had 102 files in one package, Meridian's `index` 74, `engine` 67 and `program` 66. 63 class names stood more than once, and
*handover* meant a pending take, a change of leader and the moving of a socket.

**Choice.** Each got five to nine packages by job. About 85 classes were renamed. A handover is now only a pending take, a leader *transfers* its lead, and classes about idempotency keys say so.
A throwaway tool on the compiler's own trees did the moves, and widened only what was then used across a package's edge.

**Cost.** About 1,100 classes and members became public. The client's own classes gained some twenty public members, all marked `@Internal`.

| Tried or weighed | Result |
|---|---|
| Move all of the mirror's workings | `Digest`, which users extend, would have shown four fields, and one named `key` could hide a variable of theirs. The five classes that touch it stay beside it. |
| No cycle among the new packages | It holds in `engine`: tuples, scheduling, reservations, matching, execution. In the other three the root has both the entry points and the values that the parts share, and public names may not move. `ArchitectureTest` counts each of those with its parts, as it did when they were one. |
| Rename Meridian's rules and tuples too | Their names are stored in every space's layout. They stay, so a few names still stand twice. |
