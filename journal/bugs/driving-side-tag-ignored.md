# `driving_side=left` was ignored

- **Found by** an outside test of the clients, by a model.
- **How it showed.** On a map without a full roundabout, `approaches=curb` delivered to the far side of the road.
- **Cause.** `DrivingSides` went only by roundabouts.
- **Fix.** A way's own tag decides for that way.
- **Cost.** A loaded map gets the fix when it is released again from its file.
- **Test.** `SmallMapsTest.aWaysTagOrElseAWholeRoundaboutGivesTheDrivingSide`.
