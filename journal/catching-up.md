# A mirror that is behind must not do more work

## Problem

After a pause of 35 s, a service whose cache takes 30 s to fill was still behind 71 s and 200 MB later. The nodes keep a version for 1.5 s, and the one before a gap for 15 s.
Without it every key counted as changed. The refill outlasted the pins of its own target, so the next step had the same gap.

## Options

| | Verdict |
|---|---|
| Fetch with a checksum for each key, and skip what matches | Needs no old version, and is the better end state. It changes the wire, so it would protect nobody before `cluster finalize`, and a changed row would still come whole. |
| Show the next view at once, and treat all as misses | Fresh at once, but every lookup then waits for the same fill, one round trip at a time. |
| Only lengthen the leader's pin before a gap | Exact for a pause. After a cut the leader has sent more than the mirror got, and a new leader has no such pin. |
| One pin in 64 versions, at one replica (an outside trial) | 3 s and 9 MB in the script. At three runs a second the anchor is 20 s old, and each row that has changed since comes whole: nearly all weights at two billion edges. A lead that moves leaves its pin behind for minutes, and there leads moved 2,000 times in ten. |
| **An anchor every few seconds at all replicas, and the leader's pin as well** | Chosen. The script took 5 MB, and ended 6 s after the pause, of which its eight probes take 4. |

## How it works

- **The anchor** is a pin of five minutes on a version that the mirror has shown, at the partitions of which it holds rows. It moves every 1.5 to 3.5 s, to a multiple of a power of two that suits the pace of versions. So all mirrors choose the same ones without talking.
- **It doubles as an acknowledgement.** A leader stops pushing once the anchor is 5 s and 16 versions behind, and keeps the last version that it pushed. Before, up to 30 s of pushes stood in the connection ahead of every reply: 330 MB at full size (estimated from 11 MB a second).
- **A gap** is read from that version, on top of the pushes that did arrive, and else from the anchor. From the anchor, only the rows that changed in the last seconds before the fault come whole.
- **Its target is pinned first,** and becomes the next anchor. If it is gone already, the mirror asks for a later one and keeps its rows. So even after the anchor has lapsed there is one fill, and then only changes.
- **Those fetches wait in a [line](lost-region.md),** so that other replies are not minutes behind them.

At full size this [did not converge](bugs/region-swamps-its-nodes.md) until a mirror also pinned a gap's older end, and renewed its anchor while it caught up.

No frame is new. An anchor is a `Pin` whose odd length marks it, and whose holder is the subscriber's number plus five. A node of 0.7.0 takes it as any pin, and goes on pushing.

## What it costs the nodes

| | |
|---|---|
| Calls | Four for each held partition every 2 to 3 s. That is about 2,500 a second over 48 nodes for 51 services of 30 partitions (estimated). |
| Memory while all follow | One or two versions that are seconds old, shared by all mirrors. |
| Memory while one is away, or for five minutes after it is killed | Two versions a few seconds apart, in its partitions only. Each holds at most one copy of the rows that change. |
| Under pressure | Anchors count as pins that were never renewed, so they give way before those of backups and long scans, at half of the readers' room. The mirror then fills once. They are not saved for a restart. |

## Wrong guesses

- The first check counted 1.33 fills. The simulator showed no sign of a long frame until it had arrived, so the client took the node for silent and asked another. Sockets do show that, and `trickle` now does too. It then counted 1.02.
- One seed took 5.4 s, since a restarted leader served the fetches, and sent whole rows for lack of the older version. Any move of a lead would have done that. They now go to the replica that named the changed keys.
- A pin that was sent again after a cut overtook its own release, and made a mirror that followed count as absent. The release is now repeated, and a target counts only where there is no anchor.
- Rows that came whole kept their packed bytes, as rows that change do, so a refill grew the cache by a fifth. They are now taken as in a first fill.

## The check

`MirrorRecoveryTest` pauses or cuts a mirror behind slow links, under writes, and may restart a leader meanwhile. Seven of its first eight cases failed on 0.7.0's code, with waits of up to 51 s. `-Dseeds=N` runs more.
