# A report just after a load hit another timetable

- **Found by** an outside tester of 0.7.0, a model.
- **How it showed.** A cancellation was posted with `feed=rail` as soon as `meridian load --gtfs rail` returned. It was accepted, and cancelled the bus with the same trip id.
- **Cause.** A message was checked against whatever run the service had, and against a fresh one only if something did not fit. While a new edition was being read, it fitted the old timetables.
- **Fix.** The service asks the cluster for the last finished run, and checks against that or a later one. A loader returns only after its run has finished. The second look stays for entities that do not fit, since a cancellation may name a trip that an unfinished run adds.
- **Test.** `TimetableFaultsTest.aReportJustAfterALoadFindsItsTimetable`, and its random events.
- **Cost.** One more round trip for each message, and a message waits while the service reads a new edition. It does not wait for a run to end.
