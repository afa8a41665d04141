# The witness missed every copy from before the last reboot

**Found by** an outside test of the data folders, by a model.

**How it showed.** A lone node served 100 of 200 confirmed rows, although its witness was ahead of the folder.

**Cause.** The witness knew a copy only by an equal boot id, and each reboot draws a new one.

**Fix.** A folder's new boot id keeps the top bits of its last, and the witness compares those. See [telling an old copy](../telling-an-old-copy.md).

**Test.** `EmptiedDisksTest.aLoneCopyFromBeforeARebootWaitsUntilItsLossIsAccepted`.
