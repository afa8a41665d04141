# An image starts a new lineage of stores

## The problem

Forks of a store share their pages, and the cost of an old version is estimated from counters that every fork
inherits. An image breaks both: it is read into a new store, whose counters are 0 and whose pages are its own. The
partition went on as if nothing had happened. It kept its old versions, charged them as nearly free, and subtracted unrelated
counters. That [threw](bugs/image-after-patches-kills-node.md), or [filled the heap](bugs/image-beside-old-state.md).

## Options

| Option | Verdict |
|---|---|
| Widen the clamp that threw | Ends the exception. The old state is still alive, and still uncharged. |
| Drop old versions only if the node is short of room | This was the code. The question is asked before the image has come, when the answer is no. |
| Drop everything, pins too | Simple and safe, but a short pause would end a long scan or backup on a node with plenty of room. |
| Drop what is not pinned, and charge a pin its whole size | Kept. |

## The design

- A store has a lineage, which forks inherit. Against another lineage an older state costs its whole size, by the estimate and by
  the exact weighing. The exact one would otherwise take equal rows for shared ones.
- As a restore begins, the replica lets go of every version that is not pinned. Pins are charged anew, and are trimmed after each piece
  by their usual rule, so they end once the pieces need their room.
- A replica's own checkpoint holds a frozen state until its last piece is written, at a set pace. It is given up the moment that a later
  checkpoint is adopted, or the replica is deleted.

Reading the clamp showed a second way to a negative bound: a snapshot adds its late chunks to a fork, so an older state can have
the higher count of patches. That is bounded too.

## It was not only images

With all that, the case that had filled the heap still did so in two runs of three. The node's log and folder showed that it had taken no image: its leader had
kept enough log, and the follower replayed 280 MB in about two seconds. An old version is kept for 1.5 s whatever it holds, and
trimming ran once a second. The follower's own checkpoint is written at a set pace, and holds its frozen state throughout.

- When a node is short of room, a version that holds much goes at once, however young. A pin is then charged against the live state.
- A follower applies no more entries beside its own checkpoint than there is room for. The rest wait in the log.

The first try counted the entries' bytes, and drew the line at the account's limit. Two of five runs still died. With the line half-way through
the reserve, one of three did, and a heap dump showed why: the rewrites were logged as small patches, so a few megabytes of entries had replaced 93 MiB
that the checkpoint held. Now the machine measures what is replaced, between entries.

## Cost

A replica that has taken an image no longer serves its unpinned versions from before. Readers go to another replica or a newer
version, as after a restart. A nearly full follower may lag until its checkpoint is written. No format changed, and nothing was added to a write's path.

## Why the simulator missed it

It needs more bytes patched than the store holds. Every workload was traced, a trace grows the store faster than that, and none
called `inPlace()`. The workload `Histogram` is untraced, and changes eight rows in place. On the old code the themed storm crashed
a node, and so did 3 of the 1,767 ordinary seeds from 1 on. Adding it showed that `SnapshotAudit` took every space for traced.

## What remains

A node that has missed much takes its partitions' images one by one. If one partition has grown by as much as another has shrunk, it can hold the larger
state of both for a while. A leader's checkpoint, and an image that it sends, still hold replaced rows that nothing charges.
