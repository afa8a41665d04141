# A connected client ran the replaced query

- **Found by** an outside test of runs and upgrades, by a model.
- **It showed** long after `deploy` had returned. The first two queries of an idle client gave 0 for a balance of 500.
- **Cause.** The client used the last program that it had loaded, and learnt of a newer one only as a side effect of calls.
- **Fix.** A version names its revision, and the query is run again if that has another program. [Calls and replies name a revision](../naming-the-revision.md) has the design and its cost.
- **Test.** `OpenSpacesTest.theFirstQueryAfterADeployRunsTheNewProgram`.
