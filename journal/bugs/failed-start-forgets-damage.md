# A start that failed made a node forget that its log was damaged

- **Found by** an outside test of the core, by a model.
- **How it showed.** One node was behind, one disk was emptied, and the third node had a flipped bit in its log. Its first start found the port taken. After the second, the cluster was healthy with 100 of 200 acknowledged rows.
- **Cause.** A start deleted `synced` and blanked the witness at once. The boot ids that record the loss reached the disk only with its first sync. That replicas might be gone without a trace was never saved at all.
- **Fix.** A start first sets `synced` past the end of the log. The log remembers that replicas may be missing until a map names the folder. [A verdict that lasts](../a-verdict-that-lasts.md) has the options and the wrong guesses.
- **Cost.** One more sync of the folder at each start.
- **Test.** `VerdictTest.aStartThatIsCutShortChangesNoVerdict`, and `EmptiedDisksTest.aLossIsRememberedUntilAMapShowsWhatWasLost`.
