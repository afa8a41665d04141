# A client's own copy of a program kept a limit that was lifted

**Found by** a check of the fixes to access, by a model.

**How it showed.** A deploy opened `Job` to writers. A client with its own older copy of the program was still told that it needs `admin`.

**Cause.** The client's early check, which keeps a write from being half made, went by the caller's copy.

**Fix.** Before it refuses, the client fetches the map and the deployed program, and lets that decide.

**Cost.** Such a client fetches the map for each of those writes.

**Test.** `DoorsTest.aLimitThatIsLiftedBindsNoClientThatStillHasIt`. Before the fix it failed at its take, so only the outside script was seen to fail for the write.
