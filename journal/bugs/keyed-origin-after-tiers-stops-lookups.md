# After a move to tiers, an origin with an idempotency key stopped all lookups

- **Found by** an outside test of the operator's tools, by a model.
- **How it showed.** Within 11 minutes of `load --replace --tiers`, a keyed `POST /v1/origins` parked `define origin`, and lookups got 503. A retry failed again.
- **Cause.** A keyed request is first written for each retired map. Such a map's origins may lie in a later tier, from which the rule cannot emit. It ignored them only for the first map, but doors make the first tier too small for later maps' origins as well.
- **Fix.** The rule ignores the origins of every map from before the doors.
- **Cost.** None. It takes effect when an upgrade is finalized.
- **Test.** `RebuildTest.keyedOriginsFailNoTaskAfterAMoveToTiers`.
