# With `continue_straight=false`, two legs can pass a bollard or make a banned turn

- **Found by** reading the fix for stops, by a model.
- **How it shows.** A stop snaps to a bollard, to the via node of a restriction, or to its via way. Each leg is legal, but the second leaves by a road that the first leg's car may not take.
- **Open, because two promises conflict.** With that option each leg is the fastest route between its ends, and equals a table's cell.
  For stops on either side of a bollard and one at it, those two legs are fixed, and they pass the bollard. Moving the stop to one side changes one of them just the same.
  By default, and at stops that `waypoints` leaves out, the whole route is one legal walk.
- **Test.** `SmallMapsTest.legsThatAreTripsOfTheirOwnStillMeetAtABollard` asserts that the bug still shows.
