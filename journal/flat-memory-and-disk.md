# Flat memory and disk, and a node that comes back

## The problem

In 0.1.0, ten minutes of the main job took a node from 9.6 to 13.4 GB and the three data folders from 16 to 24 GB, for
2.7 GB of rows. In one run, a killed node's return put freshness at 2.1 s. Most of the heap was copies of rows, which
[patching in place](patching-rows.md#patching-in-place) ended. This entry is about the rest.

## The heap

With patches in place a node stayed at 7.5 GB for four minutes, but one that restarted went to 10 GB in eight seconds. Two of
G1's rules enlarge a heap that has no need of it:

- When pauses take much of the time, it adds up to 40% of the unused part at once. Loading or replaying always looks like that,
  since everything survives. The steps were 1.8, 4.4, 8.4 and 10.2 GB. With `G1ExpandByPercentOfAvailable=3` the same restart
  ended at 7.1. Relay and bank were no slower in two runs each: 6.8 and 9.1 million tasks a second against 7.1 and 7.3, on a
  busy machine.
- After marking it wants `MinHeapFreeRatio` free, and counts garbage as used. Marking starts at 60%, so 35% left a margin of a
  twentieth, which what is allocated during marking can use up. Each cycle then adds a little. It is 30% now.

| Tried, on 10 million edges | Result |
|---|---|
| `MaxTenuringThreshold=1` | **Rejected.** Survivors fell from 80 to 56 MB, but promotion rose from 12 to 30 MB a pause, and pauses were as long. |
| A governor in the node that sets the ratio from the live size | Not built; the flags were enough. |

## The log

Groups used to checkpoint when the log passed twice the checkpoints. At 13 MB a second that is seven minutes of growth. Then all
groups checkpointed together at 256 MB a second, and the log fell to almost nothing while its files were kept for reuse. So the disk
was at its fullest for good, a restart replayed up to 5.4 GB, and a follower that had been away across the fall needed whole copies.

A smaller constant would make every heavy writer pay: with a log of half the checkpoints, each logged byte costs two of checkpoint,
not a half. So the limit became a slope. Checkpoints begin when the log is half their size, at a quarter of their full rate, and
reach that rate where they used to begin. A light load gets a short log from a steady trickle, with the groups spread out. A heavy
one lengthens the log, which makes checkpoints both faster and rarer. And segments are dropped only down to that half, so the space
that was held as spare files now holds entries for a node that comes back.

| 50 million edges, 40,000 updates a second | Data folders, GB | A node, GB | Read at a restart |
|---|---|---|---|
| 0.1.0, 10 minutes | 16.4, rising to 24.0 | 9.6, rising to 13.4 | |
| patches in place, 4 minutes | 16.5, rising to 22.8 | 7.5; 9.8 after a restart | 7.1 GB |
| 104f1d7, 10 minutes on an idle machine | 12.2 to 13.0 | 5.7 | |
| e7974f5, 7 minutes on a busy one | 12.6 to 13.4 | 6.5; 7.3 after a restart | a third of the folders, 4.3 GB |

The price is about 26 MB a second of checkpoints on each node, where the average was 7. During the load the folders still reach 15.4 GB.

## The return

A node asked to lead each partition as soon as that one had replayed, while its workers and its collector were busy with the
others, and a run waits for its slowest partition. In its first minute it now asks only when all its replicas have replayed. The
minute is there so that one replica that never catches up cannot keep a node from leading. `ReturnTest` fails without the rule.

Three pairs of runs on an idle 32-core machine, with the node killed at 31 s and started at 51 s. Milliseconds, in the next 10 s:

| | Worst freshness | Lookups p99 | Lookups p99.9 |
|---|---|---|---|
| 0.1.0 | 598, 799, 627 | 51, 87, 84 | 77, 127, 113 |
| 7f28a98 | 586, 635, 938 | 15, 24, 51 | 26, 47, 73 |

So these runs did not reproduce the 2.1 s, and do not show that the rule helps freshness. That figure came from one run, and
a longer log or a slower disk would bring it back; its cause is inferred, not proved. What remains falls in the seconds of the
replay, when the node leads nothing, and it reaches lookups, which ask no node. The likely cause is that the replay's workers, collector
and compiler take cores from the service on the same machine. Slowing the replay would help only there, and would lengthen the
recovery of a whole cluster, so it was not done.
