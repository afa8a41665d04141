# A backup lacked an item that was in the space at every instant

**Found by** an outside test of the clients, by a model, from a lead that the check of histories had left.

**How it showed.** Twelve HTTP clients each wrote an item at a new key and then removed it at the old one. Restored backups had no row at all for some items. With
over 33 partitions and slow tasks on one that relays phases, it showed in every try.

**Cause.** That of [the scan](scan-shows-state-that-never-was.md): the relay's children stayed in the old version for a whole task, while the other partitions
acknowledged writes in the new one.

**Fix and cost.** [A cut waits for every partition](../a-cut-waits-for-all.md). In runs, a backup also held each partition's waiting writes as of its own moment,
which could lose an item in the same way; [it no longer holds them](backup-loses-completed-leases.md).

**Test.** `CutsTest`, and `sim/run --focus snapshots`, whose storms include backups.
