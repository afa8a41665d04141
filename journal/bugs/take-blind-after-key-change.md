# A take said "none" after a deploy had changed the key

- **Found by** an outside test of the core on real processes, by a model.
- **It showed** when a take named the field that had been the key. One that was waiting, and one of a client that had not heard of the deploy, both missed stored jobs.
- **Cause.** The client turned the field into one key once. Reads were made again when a partition named a newer revision, and takes were not.
- **Fix.** `Taking` checks the revision between its waits and before it says "none", and goes on with the newer program's search, under the same key and steps.
  A watch by such a field peeks once after it starts, and starts again if the program has changed. A removal names the field that it took for the key, and the leader refuses it if that is none.
- **Cost.** A waiting take can be up to two peeks, 10 s, late for its first match after such a deploy. Starting a watch by a key field costs one more round trip.
- **Test.** `RepeatsAcrossUpgradesTest.aTakeByAFieldFindsItsMatchOnceThatIsNoLongerTheKey` and `aClientThatMissedTheDeployNeitherWatchesNorRemovesAtTheOldKey`.
