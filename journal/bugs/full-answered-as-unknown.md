# A write that was refused as full ended as unknown

**Found by** an outside test of the operator's tools, by a model, which noted it as a lead.

**How it showed.** After a full space's leaders had moved, single writes over HTTP got `outcome_unknown`, with the message "has no room".

**Cause.** The client took every redirect for a call that may still take effect. That is true only of a leader that had the call when it was deposed.

**Fix.** A `Redirect` says whether the replica had admitted the call. If none had, a leader's refusal is the call's outcome.

**Cost.** One more byte in a redirect. A redirected call that runs out of time still ends as unknown, as does a write that some partitions saved and another refused.

**Test.** `FullSpaceTest.aWriteThatIsSentOnToAFullLeaderIsRefusedAndNotUnknown` failed without the fix. `HostTest.aRedirectSaysWhetherTheCallMayStillTakeEffect` shows both kinds of redirect.
