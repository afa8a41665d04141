# A lone original passed although its copy had confirmed writes

- **Found by** reading, while looking into the report that a lone original is refused.
- **How it showed.** In the simulator, an old copy went on with its loss accepted, and confirmed ten rows. The original was put back, and served with no word about them.
- **Cause.** The witness compares positions in the log, and each start begins a segment. So whichever folder had started more often passed for the later.
- **Fix.** A copy that knows its age numbers its segments beyond the original's. The refusal no longer calls an original a copy.
- **Cost.** An original that follows an accepted loss always needs `--accept-data-loss`, which keeps all that it holds. [That refusal is right](../telling-an-old-copy.md#putting-the-original-back), so the script `lone-original-refused-as-old-copy` is gone.
- **Test.** `EmptiedDisksTest.aLoneOriginalIsOldOnlyIfItsCopyHasGoneOn`.
