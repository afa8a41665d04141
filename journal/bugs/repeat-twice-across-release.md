# A keyed write of 0.3.0 applied again after the upgrade and a deploy

- **Found by** reading, by a model, and then shown on real processes. It needed no outage, though the reading had said so.
- **It showed** as 256 of 300 payments made twice or more. They were first sent to 0.3.0 during an outage, and repeated after the upgrade and a deploy that moved them.
- **Cause.** 0.3.0 stored only the session at the key's home, and nothing if the home did not answer. So a repeat went where the present program sent it.
- **Fix.** `EarlierAttempts` works the call out under each program, and asks those partitions for its reply. It does so if the home's use names no program, if the home is lost just after a deploy,
  and for 16 minutes after the upgrade if a deploy may have moved tuples. What it finds replaces the old use.
- **Cost.** In those 16 minutes, keyed calls after such a deploy need the control group, and the partitions that earlier programs would have sent them to.
  A client asks one more question with its first keyed calls at each revision.
- **Second fix.** Reading found three gaps, and a test then showed each. A deploy by 0.3.0 sealed no hold, so nothing prompted the search; it now runs after every such upgrade, in spaces past their first revision.
  A take was only found through its home; it is now found by its steps. A write that was saved in part could fit two programs, and the one with more replies was taken, which could acknowledge a tuple that was never saved.
  Now every piece is asked for, and the call ends as `Unknown` unless one program fits, or the write is whole under all that do.
- **Rejected.** Asking every partition. Those that no kept program names could only answer for an attempt from over ten deploys ago, and every keyed call would need all of them for 16 minutes.
- **Tests.** `KeysWithoutHomeTest.aWriteOfAnOlderRelease...` and `aUseOfAnOlderRelease...`; `BusyFixtureTest.aWriteOfWhichItsKeysHomeNeverHeard...`; `RepeatsOfOldCallsTest`.
