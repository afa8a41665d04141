# One log for all groups, and a witness outside it

## Problem

A node holds tens to hundreds of Raft groups. A log for each costs a sync for each, and the libraries that
work that way fell to 2,000-14,000 entries a second at 256 groups. A shared log brings three problems of
its own: one quiet group can pin it, one bad byte touches every group, and a restarted node cannot tell
its disk from an old copy of it.

## Choices

**The loop thread never touches an entry's bytes.** It assigns a position and queues the caller's array.
The sync thread checksums, writes, syncs and moves the witness for all that is queued, and takes the next
batches without a trip through the loop. There is no linger timer.

**A random salt per segment replaced the running checksum** of the first design. Only the process that drew
a salt appends to that segment, since every start opens a new one, so (salt, offset) names one history. The
loop knows it without waiting for a checksum, one entry can be read back and checked alone, and the same
salt rules out stale frames in a recycled file.

**Each segment opens by restating every group, in one frame.** That one mechanism does four jobs: old
segments can go without looking at anything but entries; a missing segment shows as entries that are
promised and absent; recovery goes on after damage in an old segment; and all replicas become unsure
atomically, before any witness is written. One frame per group was the first thought, but a torn opening
would then have dropped groups.

**A checkpoint is published by a log record, not by a rename.** The witness then covers it, so a missing
checkpoint is known to be missing. With a rename it would look like a group that never had one.

**Boot ids are per replica.** With one per node, a replica that is removed and added again could become
sure from an entry that named its former self.

**Quiet groups are carried forward.** A group that pins the oldest segment with a few entries has them
written again instead of checkpointing. The same saves a node from a group that has lost its majority,
which can never checkpoint its tail and would otherwise fill the disk for everyone.

**Zeros are written ahead, inline.** A 1 KB write and sync took 196-221 µs in a written file and 296-318 µs
in a growing one. Preparing whole segments in the background would double a young log's writes, so the sync
thread writes up to 512 KB ahead, only after small batches. Trimmed segments are recycled.

## What testing found

`StorageFuzzTest` stops the disk at a random operation, then cuts power or damages a file, twelve times a
seed; 20,000 seeds pass. It fails within its default 150 seeds for each of five planted bugs: no sync before a
new segment, no directory sync for a segment, none for a checkpoint, no sync at recovery, and entries kept
across a hole.

Real processes found what it could not:

- On a 200 MB tmpfs that another program had filled, running nodes refused writes and went on reading, but
  restarted ones hung: even an election needs a few bytes. Hence the ballast file.
- "Damage makes a replica unsure" is no help to a cluster of one, which is its own quorum and would come back
  with less data and no error. It now refuses to start.
- On a full heap, taking half the tuples freed nothing: 73 MiB stayed live with 35 MB of tuples left. Three old
  versions were always kept, and an idle space never replaces them. A full node now drops them.
