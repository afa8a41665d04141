# A dropped space's token promoted a standby of its name

**Found by** a new tester of 0.8.0, a model.

**How it showed.** The owner started a standby with `--no-keep-tokens`, and the dropped space's `admin` token promoted it.

**Cause.** Such tokens hold for the name until a restore ends, so that their holders can restore. A standby does not end, and meanwhile they had every right to its hidden space.

**Fix.** A restore that will shut them out says so as it starts. To refuse only `promote` would have left them the hidden space's rows, and the request that ends a restore. The request is of level 8.

**Test.** `AccessTest.theFlagShutsThemOutBefore...`.

**Cost.** The tokens are also gone if that restore then fails.
