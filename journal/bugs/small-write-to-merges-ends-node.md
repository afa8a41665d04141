# One small write to many merged tuples ended a half-full node

- **Found by** an outside test of the core, by a model.
- **How it showed.** A write of 60 kB added a line to each of 1,500 merged tuples of 100 kB. A node of 512 MB died.
- **Cause.** A call was weighed by its own bytes. Its batch held all the old tuples, the new ones, and an entry with the new ones.
- **Fix.** `Rewrites` adds up the stored tuples that arrivals would merge into. A run lets a write in by parts, and puts the rest back in the inbox. A free-running leader charges four times that sum, and refuses a call that could never fit. Clients then send a write or a connector's batch in halves. A batch also stops serving calls once it has stored a queue's worth, since many small calls did the same harm.
- **Considered.** A fixed limit. It would refuse keyed writes that large nodes serve today.
- **Cost.** One more look-up for each tuple written to a merged bag that is larger than a batch. A completion or a keyed write is one entry, so it stays refused, as does an older client's write.
- **Test.** `LargeMergesTest`.
- **Later.** From level 6 on, [merges span several entries](../owed-merges.md) instead.
