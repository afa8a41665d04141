# An incident's warnings stalled a service for minutes

- **Found by** a model, in the stacks of a test that was too slow.
- **How it showed.** An incident of 100,000 edges that a graph lacks kept the client's one thread busy for over a minute.
- **Cause.** Each such edge gets a warning, and each warning was compared with all before it.
- **Fix.** They are kept in a set.
- **Cost.** None.
- **Test.** `RoomTest.incidentsAndTheirReleaseAreRefusedWhileTheyCanStillBeEnded` sends several within its time limit.
