# One piece of a roundabout changed the driving side

- **Found by** an outside test of the clients, by a model.
- **How it showed.** A ring was split into four ways, and the only one with a middle node bent 10 cm the wrong way. Cars then kept left.
- **Cause.** Each way had a whole vote for any bend, and the bends between ways did not count.
- **Fix.** `DrivingSides` adds up the degrees of all bends, also between ways and with `oneway=-1`. Less than 45° decides nothing.
- **Cost.** A loaded map gets the fix when it is released again from its file.
- **Test.** `SmallMapsTest.aWaysTagOrElseAWholeRoundaboutGivesTheDrivingSide`.
