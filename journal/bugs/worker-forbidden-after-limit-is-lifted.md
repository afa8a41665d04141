# A worker's takes stayed refused after the limit on writers was lifted

**Found by** a check of the fixes to access, by a model.

**How it showed.** After a rollback to a program without `@OpenToWriters`, a worker's takes got `FORBIDDEN` for as long as it ran.

**Cause.** The client refused by the last program that it had loaded, before anything could make it load another.

**Fix.** For a take, the client checks only the role `write`. The leader applies the limit.

**Cost.** Under a limit, a writer's take that matches nothing says so, and is refused only once it finds a tuple.

**Test.** `DoorsTest.aLimitThatIsLiftedBindsNoClientThatStillHasIt`, which failed before the fix.
