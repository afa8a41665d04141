# `Embedded.deploy` ran another instance than the one that it was given

**Found** by an outside test of the manual's claims, by a model.

**It showed** with `deploy(new Fee(7))`, where `new Fee()` charges 500. The rule charged 500, and a query said 7.

**Cause.** Only classes are deployed, but the client kept the given instance for its keys and queries.

**Fix.** `ProgramState` compares the instance's fields with those of a new one, and the deploy is refused if they differ. An instance that has been deployed before is compared with one that has been defined too.
A JDK object that cannot be looked into is compared by its text, unless the class gives a caller no way to set it.

**Not taken.** Running the given instance would skip the checks and rewriting that make `Embedded` act like a cluster. Taking a `Class` instead would break every test that follows the manual.

**Test.** `EmbeddedTest.anInstanceThatNoNodeWouldRunIsRefused`.
