# A rule's own map lost updates, or failed its loop, at exactly 256 keys

- **Found by** a test of this round's fixes on real processes, by a model that had not written them. No release had it.
- **It showed** with a `HashMap` of 256 records. A `put` of a present key in a loop parked the task, and `setValue` on entries that had been listed before it changed nothing: the task committed 256 for 512.
- **Cause.** [The map that keeps one order](key-from-copied-map.md) moves its entries to a linked table when a key could disturb that order. It did so before it knew whether the key was new,
  and the entries that it had handed out stayed in the old table.
- **Fix.** Only a key that is really added moves them, so `compute` runs its function first. If entries have been handed out, the new table takes those very objects over (`KeptEntries`).
- **Cost.** A map that was walked by its entries and then moved holds one more object for each key, and `merge` looks up twice in it. Speed was not measured.
- **Test.** `SteadyMapTest.aCallThatAddsNoKeyDisturbsNoLoop` and `anEntryStillWritesThroughAfterANewKey` failed without the fix.
- **On the way.** The first fix's random comparison with the JDK's map missed it: its maps stayed small, and it held no iterator or entry across a call.
  The first mend [wrapped each entry](entry-identity.md), which was wrong too.
