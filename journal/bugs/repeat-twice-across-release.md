# A keyed write of 0.3.0 applied again after the upgrade and a deploy

- **Found by** reading, by a model, and then shown on real processes. It needed no outage, though the reading had said so.
- **It showed** as 256 of 300 payments made twice or more. They were first sent to 0.3.0 during an outage, and repeated after the upgrade and a deploy that moved them.
- **Cause.** 0.3.0 stored only the session at the key's home, and nothing if the home did not answer. So a repeat went where the present program sent it.
- **Fix.** `EarlierAttempts` works the call out under each program, and asks those partitions for its reply. It does so if the home's use names no program, if the home is lost just after a deploy,
  and for 16 minutes after the upgrade if a deploy may have moved tuples. What it finds replaces the old use.
- **Cost.** In those 16 minutes, keyed calls after such a deploy need the control group, and the partitions that earlier programs would have sent them to.
  A client asks one more question with its first keyed calls at each revision.
- **Left.** If 0.3.0 both skipped the home and made the deploy, nothing prompts the search. A take has no reply to ask for, so it is only found through its home.
  A write that was saved in part may fit two programs that order its tuples alike; the one with more replies is taken.
- **Tests.** `KeysWithoutHomeTest.aWriteOfAnOlderRelease...` and `aUseOfAnOlderRelease...`; `BusyFixtureTest.aWriteOfWhichItsKeysHomeNeverHeard...`.
