# Keyed takes used up a full disk

- **Found by** a test on real processes, by a model. 0.3.0 had it too.
- **It showed** with three nodes on a disk of 400 MB, filled until writes were refused. After 1,882 of 4,900 keyed takes no byte was free, and the space could be neither read nor dropped.
- **Cause.** Calls that give tuples up may use the room that a full disk keeps. But a keyed take moves its tuples into its reply, so it lengthens the log and shrinks no checkpoint.
  The log took the room that the checkpoints needed to trim it.
- **Fix.** A disk is *short* once half of that room has gone. Followers say so in their `Allowance`. Keyed takes and leases are then refused as `full`, and so are other keyed calls past a partition's
  32nd. Repeats, and calls without a key, pass. Checkpoints trim the log, and the takes go on.
- **Found on the way.** When the replies had expired, the disk stayed short: a sweep's entries are too small to call for a checkpoint. A full disk now rewrites a checkpoint that is a third larger than its state.
- **Cost.** A keyed drain of a full disk gets some 503s, and must repeat those calls.
- **Test.** `KeysOnFullDiskTest`, at the leader and at a follower.
