# `kafka in --restored` read records that its group had skipped

- **Found by** two outside tests, by models. No release had it.
- **How it showed.** A group began at offset 50, and one partition got no record before the backup. The restored space got its 50 old records.
- **Cause.** Only a saved batch told the space how far the group was.
- **Fix.** A cursor tells its space where it starts (`Destination.startsAt`). The bookmark also keeps the offset at which the group began, for a backup that is older than the group.
- **Cost.** One call to the space at each start. At first, [an offset that was set too high](too-high-offset-stays.md) could not be taken back.
- **Test.** `ResumptionTest`, and `tools/kafka/run.py --mishaps restored_start`.
