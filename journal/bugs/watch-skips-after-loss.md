# After an accepted loss, a watch skipped new tuples

- **Found by** a third outside test of the operator's tools, by a model.
- **How it showed.** Of 60 tuples written after the recovery, a watch gave 40, with no error.
- **Cause.** The watch's count of events went back with its partition, so the client's cursor was past the next events.
- **Fix.** Events' numbers leap in each [new life](../a-new-life.md). A cursor that follows no stored event has passed lost ones, and is told `expired`. Any other goes on.
- **What failed.** Ending all watches of a partition at risk. The simulator refused that: such a partition has often lost nothing, and its watches must then last.
- **Cost.** A poll's reply names the number of its first event, and takes one more look-up in the store.
- **Test.** `AcceptedLossTest.onlyACursorThatHasPassedLostEventsExpires`.
