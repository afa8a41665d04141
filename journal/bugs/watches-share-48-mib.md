# One write of 0.6 MB ends a fifth of 100 watches that keep up

**Open.** **Found by** an outside test of the clients, by a model.

**How it shows.** On a node of 3 GiB, 100 watches of one key are all being polled. One write of 600 tuples of 1 KB ends 20 of them as `expired`, in every run.
Ten watches pass. `tools/known-issues/watches-share-48-mib.py` shows it. By arithmetic, 50 KB would do with the 1,000 watches that a space may have.

**Cause.** `Watches.arrived` stores an event once for each watch, and `keepWithin` holds their sum to 48 MiB. It does so as each tuple arrives, before any poll can be answered.

**An unfinished attempt.** It stored a tuple once, in a block of 256, and gave each watch a bitmap for each block. A reference for each event and watch would have cost 50 bytes,
so small events would still have ended many watches. The 48 MiB were each watch's own, and only the readers' room bounded the sum. Answers still had a copy each, so a leader gave a batch's worth
and then waited until those had left. It was not landed, for two reasons:

- Ending a watch frees nothing while others share its events, so a leader must go on ending them. With 1,000 watches that are far behind, one batch could take seconds.
- A partition's events could pass 48 MiB in all, by the leader's room. A follower with a smaller heap would have to hold them too.
