# A new rule missed a tuple that was taken during its deploy

- **Found by** a model that read the code, and then shown in the simulator. An outside test on real processes found it too, as `all-misses-cancelled-take`.
- **It showed** when a deploy added a rule that reads a bag with `all`. A take in the deploy's pause was cancelled, and the rule saw the bag empty.
- **Cause.** A pause does not wait for a take that is younger than itself, and the [handover](../handing-over.md) held only the keys that the old program saw whole.
- **Fix.** A take during a pause holds its keys, whatever the type.
- **Cost.** During a pause, takers at one key of a plain bag take turns.
- **Test.** `TuplesAwayTest.aNewRuleDoesNotMissATupleThatWasTakenDuringThePause`.
