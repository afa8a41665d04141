# After a lost deploy, going back checked only keys

- **Found by** the model that [made leaders try the keys](lost-deploy-changed-key.md), which left both cases open.
- **How it showed.** No node had the lost jar, so the space went back, and a row with a lost constant of an enum failed every read of its table. And a mirror that was open before the loss fetched by the older program's key from the lost program's version, and found no row. That had only been read; the test shows it.
- **Cause.** A tuple that does not decode has no key, and so passed for one that lies in its place. A mirror's fetch asks no leader, and only leaders objected.
- **Fix.** A leader also objects to a stored or waiting tuple on which the older program fails. That is a test of its own, since the one for keys also decides what a revival deletes. Tuples that came back from a take to a program which refused them do not count.
  Any replica refuses a fetch while its state is of a lost program.
- **Considered.** Expiring every version of the lost revision. An idle space that has gone back makes no new version, so its mirrors would have failed for good.
- **Cost.** Such a space now stays down until the lost program is deployed again, where its other tables used to serve.
- **Tests.** `LostLayoutsTest.soDoesOneThatNoNodeCanLoad`, which asserted the bug before, and `anOpenMirrorFetchesNothingFromALostProgramsVersion`.
