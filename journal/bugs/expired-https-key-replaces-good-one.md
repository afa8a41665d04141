# An expired `https.p12` replaced a good one

**Found by** an outside test of access, by a model.

**How it showed.** Last year's file was copied into a running node's folder. The node took it, and every HTTPS client failed.

**Cause.** `KeyFolder` checked only the member's key.

**Fix.** A key for HTTPS that is outside its time is refused, unless the present one is too. Refused files are tried again each minute, so one that was early is taken when it becomes valid.

**Cost.** Opening the key stores once a minute while a bad file is in the folder.

**Test.** `KeyFolderTest.anHttpsKeyOutsideItsTimeIsNotTaken`, which failed before the fix.
