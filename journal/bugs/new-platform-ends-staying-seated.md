# A change of platform ended staying seated

- **Found by** an outside tester of 0.7.0, a model.
- **How it showed.** A report moved a through train to the next platform, and the rider was told to get off and wait an hour.
- **Cause.** The rule between two trips was tied to their planned platforms.
- **Fix.** A [seat](../staying-seated.md) belongs to the trip, and moves with it. A replaced trip keeps it if that end stays in its station, or within 200 m. A duplicate had the opposite fault: it inherited the rules that name its original, and now has only its route's.
- **Test.** `TransitTest.aRiderStaysSeatedAtAnotherPlatform`, and `RandomJourneysTest`, whose model had duplicates inherit too.
- **Cost.** As for [closed doors](staying-seated-needs-open-doors.md).
