# A scan's cursor expired in a rolling restart

**Found** by an outside test of clients' histories, by a model.

**It showed** as 404 `expired`, one second after the page before, when the third of three nodes was stopped. The manual promises a minute after each page.

**Cause.** Pins and old versions lived only in a replica's memory. And a client reported `EXPIRED` on the word of one replica, if the others were silent.

**Options.**

| Option | Verdict |
|---|---|
| Keep the checkpoint before a pinned version | The log would grow for as long as a scan lasts, and a replica that catches up by an image would still lose it. |
| Log pins and the rows that they hold | Every scan would write, and tasks would pay for it. |
| **Put pinned versions into images** | Chosen. A replica needs nobody else, and a new one gets them with its state. |

**The fix that was tried, and undone.**

- An image ends with the versions that readers have pinned for a minute or more, each as its difference from the next newer state (`PinnedPieces`). So checkpoints have them,
  and so has a follower that is sent an image. Read back, they share the pages that did not differ. Those for which the pins' room does not suffice are left out.
- A version that was pinned after the checkpoint comes about again in the replay. Each node saves the numbers of its pinned versions, at most once a beat (`SavedPins`), and the replay keeps those.
- Either way the version is kept for 70 s, in which its readers pin it again.
- A page of a scan or a backup is `EXPIRED` only once most replicas have said so. Until then it is unavailable.

**Cost.** While scans are open, checkpoints and images grow by about what their pins hold in memory, and a node rewrites one small file when they change. A restart may keep
an abandoned version for 70 s more. Without a scan nothing is written. Speed was not measured.

**Test.** `LastingScansTest`, and `StoreTest` for the differences. The simulator's comparison of replicas now leaves out the pinned pieces, which are each replica's own.

A test of a checker failed on the way: none of `PlantedBugsTest`'s 200 storms caught its leader that does not confirm its lead. Before these changes 7 of 600 storms did, and only
seed 191 of the first 200; with them 4 of 600. So any change could fail it. It now searches as many seeds of one fixed plan, in which 8 of 64 caught the bug.

**What it left.** A replica does not save a pin that is younger than a beat, nor one that came just after a checkpoint of a later version was begun. A new replica that is
filled from the log alone gets no pins. A scan is lost only if that befalls every replica. A full node leaves pins out of its checkpoints.

**Why it was undone.** A model that had not written it found three faults on real processes, two runs each.

- Memory shares a large row that changes in place between versions, but each pinned version wrote it whole, and outside the image's counted size. With 16 MB of tuples and two first pages a second,
  disks of 400 MB filled within 50 s and refused writes. That is worse than the expired cursor.
- After a deploy, a rolling restart still expired every cursor: a pinned version needs its own program, which a restarted node has not loaded.
- Pins were restored newest first, so abandoned scans crowded out the one that was being read.

**The part that came back.** `SavedPins` alone writes no rows, so it cannot fill a disk. At level 6, a restarted replica keeps each pinned version that its replay makes again.
That costs one small file, at most once a second while pins change, and 70 s more for an abandoned version. `LastingScansTest` shows it.
At first a node that joined anew read that file again on its loop thread, which a storm of the simulator caught.

**What is open.** A replica cannot replay a version from before its last checkpoint, so a busy space still loses its cursors: `page-expires-after-checkpoint`. Putting checkpoints off would let any reader lengthen the log and its index. Another try needs patches in the pieces, a bound on their bytes, and the earlier program. `git show a46b99bc` has the code and its tests.
