# A keyed take whose reply was lost was forgotten early

- **Found by** reading, by a model, and then shown in the simulator and, by another model, on real processes.
- **It showed** when a take with a long wait was cut off just as it applied. It ended as `Unknown` five minutes later. Its repeat, 590 s after that, took a second tuple, and the first was lost.
- **Cause.** A take's ten minutes count from its end, but the reply's age counted from when it applied.
- **Fix.** A take says how long it will go on trying. Its reply is dated by that, less the 30 s that the usual margin covers.
- **Cost.** The reply of a take with a long wait stays up to 4.5 minutes longer. The key's own row does not, so in those minutes a different call can have the key.
- **Test.** `RepeatsTest.aTakeWhoseReplyWasLostIsRememberedFromWhenItGaveUp`.
