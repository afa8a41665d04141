# HTTP refused to complete a lease from before `@OpenToWriters`

- **Found by** a check of an earlier fix, by a model.
- **How it showed.** A writer leased a job, a deploy added the limit, and the completion got 403.
- **Cause.** HTTP counted a completion as a take. Leaders judge only its outputs.
- **Fix.** HTTP judges only the outputs too.
- **Cost.** None.
- **Test.** `DoorsTest.aWriterSettlesWhatItTookBeforeTheLimit`. Two cases of `aWriterChangesOnlyWhatTheProgramOpens` had expected the bug, and now send a closed output.
