# A pause ended a node that held writes back

- **Found by** an outside test on real processes, by a model, four times of four. No release had it.
- **How it showed.** A node exited if it stood still for a second while HTTP writes waited for an overloaded space.
- **Cause.** After a stall a server cannot tell whether its callers still wait, and the question then throws `CallerUnseen`. Only `Router` expects that. `WriteGate` had begun to ask the same question, on the client's loop.
- **Fix.** To the gate, such a caller still waits. All the other askers were read, and run inside `Router.send`.
- **Test.** `BurstsTest.aWriteKeepsItsPlaceWhileItsServerCannotSeeTheCaller`.
