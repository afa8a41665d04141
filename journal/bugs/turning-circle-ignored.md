# A car drove over a mini-roundabout, to turn round 3 km on

- **Found by** an outside trial of navigation and dispatch, by a model.
- **Cause.** The loader did not read `turning_circle`, `turning_loop` or `mini_roundabout`.
- **Fix.** A `Streets` row lists a way a second time, with the flag `AT_TURNING_CIRCLE`, for its arms at such a node. That is written at level 7.
- **Options.** A copy's label has no bit left, and an arm's three flags are taken. A table of its own would need rules, warming and regions for one bit a node.
- **Test.** `TurningRoundTest.aCarTurnsAtACircle`.
