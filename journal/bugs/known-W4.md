# A key changed unjudged when the command could not load the old program

**Found by** an outside test of the clients' leads, by a model.

**How it showed.** A deploy from a machine with a small heap changed a key function. None of 20 rows was found by its key
afterwards.

**Cause.** A program that no node can load must be replaceable without a hold. `Upgrade` took its own failure to load for the
nodes'.

**Fix.** It asks the space's nodes. The stored tuples go unjudged only if all that answer report that the revision does not load.

Replacing a program that no node loads is still judged by the made-up tuples alone.

**Cost.** One status call to each node, in that case only.

**Test.** `RekeyTest.anEditIsJudgedThoughTheDeployerCannotLoadThePresentProgram`.
