# A resumed load served another graph's weights

**Found by** an outside test of Meridian, by a model.

**How it showed.** After +1 and -31 on two neighbouring edges, a load went on with the cells of the earlier file.

**Cause.** The fingerprint was a hash code, a sum in powers of 31.

**Fix.** Blocks, turns and origins go through SHA-256.

**Cost.** A digest of the graph during the survey; not measured.

**Test.** `RivalLoadersTest.editsThatCancelInAHashCodeMakeAnotherGraph`.
