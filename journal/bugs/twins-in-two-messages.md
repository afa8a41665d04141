# Twins in two messages were two vehicles

- **Who found it.** A reader of an earlier fix, a model.
- **How it showed.** A `DUPLICATED` trip and its `ADDED` twin for older consumers both ran, and cancelling one left the other.
- **Cause.** Twins were matched only within a message.
- **Fix.** A duplicate's placement also has its twin's name, and the last report under either counts.
- **Test.** `LiveReportsTest.twinsInTwoMessagesAreOneVehicle`.
- **Cost.** The vehicle shows the id of whichever came last.
