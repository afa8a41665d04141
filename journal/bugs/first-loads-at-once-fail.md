# All but one of several first timetable loads failed

- **Found by** an outside tester of 0.7.0, a model.
- **How it showed.** Of three `load --gtfs` on a new cluster, two ended with "space meridian-transit already exists".
- **Cause.** The loader looked for the space and then created it, and did not expect a rival in between.
- **Fix.** `Family.ensure` takes a rival's space as its own. A load also succeeds if a rival has just loaded the very same feed.
- **Test.** `TimetableFaultsTest.firstLoadsAtOnceAllSucceed`, and its random events, which load two at once after a drop.
- **Cost.** None.
