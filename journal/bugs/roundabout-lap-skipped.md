# "Take the fourth exit" covered no distance

- **Found by** an outside trial of navigation and dispatch, by a model.
- **Cause.** Where an entry and an exit share a node of the ring, the graph led straight from one to the other, even against the ring.
- **Fix.** `RoundaboutLaps` bans the turn into each exit that lies behind the entry. Going back by the same two-way road needs no ban, since a roundabout is no turning place.
- **Option.** Banning that too would have given copies to nearly every node of every ring.
- **Test.** `TurningRoundTest.anExitBehindTheEntryTakesALapThoughTheyShareANode` and `aCarThatTurnsAtARoundaboutDrivesItsLap`.
