# After a forced removal, a new space was an old one

- **Found by** a second outside test of the core, by a model.
- **How it showed.** One control voter was down while a space was made; the other two were then lost, and removed with `--accept-data-loss`. The removal never ended.
  The next new space had the earlier one's id: it showed that one's rows, and writes to it overwrote them.
- **Cause.** The survivor led from its own log, which was behind the map that every node had. It gave out versions and ids a second time.
- **Fix.** A control replica that is told of a removal first asks every other member for its map. A leader whose state is behind its node's map logs that
  map, in a new kind of entry, before it decides anything. It skips a million versions and a thousand space ids: a node that was down may have a later map still, and
  must take the new one whole rather than apply changes to the wrong base. The leader's test needs no flag and no saved state, so it survives a restart, and
  also serves [a lone node](lone-accept-loss-wedge.md).
- **Considered.** Only skipping ahead, from the log's map. That would have deleted the spaces that the lost entries made, though their replicas had survived.
- **Cost.** The control log has a third kind of entry. Freeing the control group waits up to 3 s for a silent member. A program that only the lost entries
  brought keeps running, but cannot be rolled back to once it is replaced. A node whose admission no survivor saw is refused, until it is emptied.
- **Test.** `AcceptedLossTest.aControlGroupThatLostItsMajorityGoesOnFromTheNewestMap`.
- **Later.** Skipping only when a survivor had a later map was not enough: see [a leap past the lost map](../a-leap-past-the-lost-map.md).
