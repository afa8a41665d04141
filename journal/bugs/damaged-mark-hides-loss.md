# Damage to `synced` hid the damage to a log

- **Found by** an outside test of the core, by a model.
- **How it showed.** After a power cut, one bit was flipped in a log and one in its `synced`, and a second disk was emptied. The node reported the damage, but the cluster went on with 100 of 200 rows. With `synced` left whole, it waited.
- **Cause.** One test decided whether to report damage, and another whether entries were lost. The second looked only at `synced` and the witness, and took their absence for good news.
- **Fix.** One test decides both. A log that neither the witness nor `synced` vouches for has lost its end. [A verdict that lasts](../a-verdict-that-lasts.md) has the design.
- **Considered.** Counting only whole frames after a bad one. That passes the case that was found, but not a log that is cut short or a segment that is missing.
- **Cost.** After a reboot, damage to `synced` alone counts as a loss, and a lone node then needs `--accept-data-loss`.
- **Test.** `VerdictTest.everyLossIsSeenAndMoreDamageEarnsNoMoreTrust`.
