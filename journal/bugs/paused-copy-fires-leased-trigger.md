# A paused copy in runs fired on tuples that had been leased

**Found** by the simulator, at seed 1700089685, and then on real processes by an outside tester of 0.7.0, a model.

**Symptom.** A withdrawal that was leased at the backup was paid in a copy that was restored `--paused`.

**Cause.** In runs only timed rules were paused, on the ground that a finished run leaves nothing to fire. But a restore frees leased tuples, and brings the writes that waited. The known issues had wrongly blamed a deploy.

**Fix.** From level 8 on all rules are paused, and runs pass the triggers that the restore brought. The price: a trigger that a client writes to such a copy now holds up its reads until the resume, where it used to fire. See [the design](../a-pause-only-delays.md).

**Test.** `PausesOnlyDelayTest`. The storms' standbys are now compared with their point even if a rule is paused.
