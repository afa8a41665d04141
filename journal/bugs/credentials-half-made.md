# `credentials` exited with 0 and left an unusable folder

**Found by** an outside test of faults reported in the field, by a model.

**How it showed.** After a first run was killed, or in a folder with only `authority.p12`, the command succeeded, but `ca.pem` or
`token` was missing for good.

**Cause.** The authority's key was taken as proof of a whole folder.

**Fix.** Each file is written aside, synced and renamed, and each run makes those that are missing. It says so if that means a new
token.

**Cost.** None.

**Test.** `AuthorityTest`.
