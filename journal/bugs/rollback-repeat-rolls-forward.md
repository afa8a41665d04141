# A repeated rollback brought the bad program back

- **Found by** an outside test of the core, by a model.
- **It showed** when the reply to `POST /rollback` was lost, and the request was sent again under its key.
- **Cause.** The key was ignored, and "the program before this one" had become the bad one.
- **Fix.** The key gives the change its token, and a repeat first asks the control group for that token's reply (`GetReceipt`). A partition could not remember the key, since a rollback must work where the program does not load. The control group has no clock, so the key lasts for its last 2,048 changes. Without a key, `Unknown` names the revision to ask for.
- **Test.** `UpgradesTest.aRollbackThatIsRepeatedUnderItsKeyGoesBackOnce`.
