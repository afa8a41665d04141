# A keyed call that was repeated after its type was left out got 404

- **Found by** an outside test of recent fixes, by a model.
- **It showed** when a deploy added types, a keyed take and removal succeeded, the deploy was rolled back, and they were repeated. They got "has no tuple type" in place of their first replies, so a taker that had lost its reply could not get its tuple.
- **Cause.** The present program judged the call before its key was looked up. Reading found more of that kind:

| Repeat | What stopped it | Fix |
|---|---|---|
| A take, a removal, or a write from Java | The client lacked the type, or a take's field. | `KeyedCall.repeatIfRefused` asks the key's home, and makes the call with the first attempt's program. |
| Over HTTP or by a command | The template's text was read before the call began. | `Match.ofText` lets each program read it. |
| A take by a client that had missed the deploy | The partitions refused its look for a match, which comes before it reads the first attempt's steps. | It reads the steps all the same. |
| A take whose tuple has a field that was left out | The present record could not hold it, and an HTTP caller can choose no other. | The call's own program decodes it, or else the newest that can. |

- **Cost.** Once a space has had a second revision, a keyed take, removal or write that names a wrong type or field needs the key's home before it is refused. If that is lost, it gets `UNAVAILABLE`. Speed was not measured.
- **Tests.** `RepeatedTextTest.takesAndRemovalsAfterTheirTypeOrFieldIsLeftOut` and `RepeatsAcrossUpgradesTest.repeatsGetTheirFirstResultsOnceTheirTypesAreLeftOut`.
  `MeetingFeaturesTest.aTakeUnderARolledBackProgramLosesNoField` demanded that the last kind of repeat fail. It now demands the whole first tuple.
