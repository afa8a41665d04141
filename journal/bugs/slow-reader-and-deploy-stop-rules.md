# A slow reader and a deploy stopped a space's rules

- **Found by** an outside test of the fix of [slow-reply-returns-late](slow-reply-returns-late.md), by a model.
- **How it showed.** One client read a take's reply of 10 MB at 50 kB/s, and another deployed. Tasks on other types waited 4, 8, 16 and 32 s.
- **Cause.** A drain waits for the handovers that began before it, and a handover now lasts as long as its reply. Nothing checked for one before the pause,
  so each drain was [called off and tried again for twice as long](../turning-back.md).
- **Fix.** A partition of a free-running space reports a new revision as loaded only once its earlier handovers have ended (`Tracker.readyFor`), so no pause begins until then.
  "Earlier" is counted from when it loaded the revision, or from the last call-off. Waiting for all handovers would let busy takers put a deploy off for ever.
- **Cost.** A deploy may wait for takes twice: before its pause and in it. A slow take that begins between the load and the pause still costs one drain,
  so slow takes that keep overlapping still meet ever longer drains. The message of a wait cannot tell such a take from a slow load, and names both.
- **Test.** `HandoversTest.aNewRevisionThatWaitsForASlowHolderStopsNoOtherRule`.
