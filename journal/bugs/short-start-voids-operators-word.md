# A short start cost a survivor the cover of `--no-disk-restored`

- **Found by** an outside test of the core, by a model.
- **How it showed.** After a power cut, a survivor was stopped a second into its start. `cluster remove --no-disk-restored` then demanded `--accept-data-loss`, though nothing was lost.
- **Cause.** The new boot ids were saved at once. The note of what they descend from was saved only after the node had asked its peers, which takes 3 s if one is dark.
- **Fix.** The note is part of the frame that gives out the boot ids. The token of a clean stop rests on the same note.
- **Cost.** A start reads its map once more.
- **Test.** `NoDiskRestoredTest.theWordCoversASurvivorWhoseFirstStartWasCutShort`, and `VerdictTest`.
