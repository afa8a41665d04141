# A trickle of writes filled a target with copies

**Found by** an outside tester of 0.7.0, a model.

**How it showed.** After 7,282 states of a space of 20 MB, in which 1.2 MB had changed, the target held 169 MB.

**Cause.** Every step counts for 64 KiB towards a new base, and all bases within `--keep` stayed.

**The fix.** A base goes once the next is saved, if small steps bridge it. The same script now leaves 47 MB. See [pruning](../pruning-a-target.md).

**Test.** `TargetUpkeepTest.aTrickleOfWrites...` and `aBaseThatLeadsPastDamage...`.

**Cost.** An old state may need the steps of half of `--keep`.
