# After an accepted loss, a `read` token could never back up again

- **Found by** an outside test of the operator's tools, by a model.
- **How it showed.** Every backup was refused with "this needs the role admin".
- **Cause.** After such a loss a backup asks each partition what it runs. That question is a `Forgo` of revision 0, and every `Forgo` needed `admin`.
- **Fix.** Those exact bytes need only `read`. A new request would not have helped the commands of 0.5.0.
- **Cost.** None.
- **Test.** `NamedTokensTest.aReaderMayAskWhatASpaceRunsButForgoNothing`.
