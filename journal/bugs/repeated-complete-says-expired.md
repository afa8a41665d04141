# A repeated `complete` said that its lease had run out

- **Found by** reading, by a model, and then shown by the tests below.
- **It showed** as `EXPIRED` for the repeat of a completion that had counted, once a deploy had packed its outputs or changed what their constructor makes of them.
- **Cause.** A completion's request id is a hash of its bytes, so the repeat was a new request for a lease that was gone.
- **Fix.** Before a lease is reported as over, `RepeatedCompletion` asks for the reply to the call as each earlier program would have made it.
- **Cost.** After a space's first revision, a completion with outputs that finds a lease over needs the list of programs. Without the control group it may end as `Unknown`, and not as `EXPIRED`.
- **Tests.** `RepeatedTextTest.aCompletionAfterAConstructorThatChangesItsOutput` and `RepeatsAcrossUpgradesTest.aRepeatedCompletionCountsOnceItsOutputsArePacked`.
