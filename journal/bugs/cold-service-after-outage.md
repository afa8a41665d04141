# A service that started in an outage stayed cold

- **Found by** the outside check of 0.3.0, and traced later by a model.
- **How it showed.** A service that was restarted while a partition lacked its majority then answered 2,500 to 5,600 of its 25,000 lookups a second for 6 s, and refused some.
- **Cause.** The warm-up began by listing the origins, which takes a fresh snapshot. Until a run could end, the service neither filled its cache nor rehearsed. It listened anyway, and a rehearsal gives way to real lookups.
- **Fix.** The list gets 3 s. The cache is filled from any replica, and the rehearsal runs, with or without it. The service is ready once it has the origins too.
- **Cost.** If the list takes longer, the rehearsal has no lookups from origins. The rate after an outage was not measured again.
- **Test.** `LostClusterTest.aServiceFillsItsCacheWhileNoRunCanEnd`.
