# An interrupted completion applied after a read had shown that it did not

- **Found by** an outside test of the clients, by a model.
- **How it showed.** The completion of a younger lease waited for the older one. Its thread was interrupted and got `Unknown`, a count found no output, and the output came once the older lease was completed.
- **Cause.** The interrupt cancelled only the outermost future, so the client went on sending copies. The same held for renewals, retries, discards, upgrades and rollbacks.
- **Fix.** Each of them stops with its caller. That alone is too little, since a leader holds such a copy for seconds. So `Unknown` waits until the copy is answered or has expired, after `close()` too.
- **Cost.** Such an interrupt takes up to 5 s, or 30 s if the leader is silent. It also waits for the client's other such copies. `close()` waits 5 s for them, and then finishes in the background.
- **Test.** `AbandonedChangesTest.aCompletionThatWaitsAtItsLeaderIsOverOnceItsCallerHearsUnknown` fails for the interrupt without the fix. Its case for `close()` passed even then, so `LateCallsTest.aClientThatClosesWaitsWhileADiscardMayYetApply` holds the copy in the network.
