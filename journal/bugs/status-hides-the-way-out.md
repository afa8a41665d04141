# Status did not name the way out that loses nothing

- **Found by** an outside test of the core, by a model.
- **How it showed.** A live majority waited after a keeper's death, or after a small node had abstained. Status named only `cluster remove`, which in the second case demanded an accepted loss.
- **Cause.** An abstention gave the replica a new boot id that no longer counted as intact.
- **Fix.** It stays intact, though no stop token may cover it, and status names `--no-disk-restored`. The waits themselves stay: without the operator's word, either folder could be an old copy.
- **Cost.** None.
- **Test.** `NoDiskRestoredTest.theWordCoversAVoterThatHasAbstained`.
