# Damage to the last writes before a power cut passed for a torn write

- **Found by** a reading of [the proof of a clean stop](../proving-a-clean-stop.md), and then shown by an outside test of the core, by a model.
- **How it showed.** After a power cut, one bit was flipped in a recent write. The node reported only a reboot, and `cluster remove --no-disk-restored` left 100 of 200 acknowledged rows.
- **Cause.** A node with peers left the sync of `synced` to the kernel. After a power cut it could be many seconds behind, and anything past it was taken for a write that nobody had acknowledged.
- **Fix.** Every node syncs that file before it acknowledges. [A verdict that lasts](../a-verdict-that-lasts.md) has the cheaper options, none of which covers the last write.
- **Cost.** Each commit waits for two syncs instead of one. A folder that 0.5.0 was running on when the power failed still has the old mark: `tools/known-issues/old-power-cut-hides-damage.py`.
- **Test.** `VerdictTest.everyLossIsSeenAndMoreDamageEarnsNoMoreTrust`, and `TornTailTest.damageToTheLastWriteShowsEvenAfterAPowerCut`.
