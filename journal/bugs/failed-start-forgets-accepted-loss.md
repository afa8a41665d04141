# A lone node's accepted loss was not recorded if that start failed

- **Found by** an outside test of the operator's tools, by a model.
- **How it showed.** A lone node with a cut log was started with `--accept-data-loss` while its port was taken, and then again. Meridian answered with a route over a closed edge, instead of asking for a rebuild.
- **Cause.** The new era existed only in memory when the start [erased the evidence of the loss](failed-start-forgets-damage.md).
- **Fix.** The evidence stays until the frame with the new era is on disk.
- **Cost.** After such a failed start, the next needs the flag again. It may then skip an era, which does no harm.
- **Test.** `VerdictTest.aStartThatIsCutShortChangesNoVerdict` compares the era too.
