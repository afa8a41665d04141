# A standby is a restore that keeps reading

## The problem

A [continuous backup](continuous-backup.md) loses a second or two, but its restore takes time in proportion to the space. The aim was to serve again in under 5 s.

## Options

Only the last was built.

| Option | What speaks against it |
|---|---|
| Feed the standby from the original | A source that dies in mid-step leaves a debit without its credit. |
| The hidden partitions apply stored rows themselves, and keep their position | The command could then restart without a reload, and need no memory. But a promotion would have to renumber late rows, shift ages and sift sessions in every partition, in bounded steps that survive a failover: a new protocol in `core`. |
| **The command holds the stores, and sends imports** | It needs memory for the whole space, a restart fills the space anew, and a patched row is sent whole. The nodes need one new request, which removes imported tuples. |

`promote` reaches the command through a field of the cluster's map. A mark in the target would need the right to write there, and claiming the next step would let a drill stop the real backup.

## Traps

- A tuple that was on its way has a number that depends on the state. Sent at once, it is never removed again, and two tests fail. So it is held back until the promotion.
- In runs, a reply comes before its write's run, and does not change when that run ends. It is looked at again at each step.
- Idempotency keys are sent as they come. At 5,000 a second, a promotion would otherwise have five million to import.
- The first version is fixed when the hidden space is made. The plan's jump of 10^12 would have put the original's later versions just under a multiple of that, which `SkippedVersions` takes for an accepted loss, so Meridian would have asked for a rebuild. It is 10^9.
- Marks date a bag's rows by their numbers. With another count of partitions a low number can arrive days later, and a timer that a deploy adds would fire early. A space that is being restored now keeps no marks.

## Measurements

Once each, into one node, on seven cores that other work kept busy. The times include the command's start.

| Space | Filling | `promote` |
|---|--:|--:|
| A bank of 34.6 million tuples, whose target stood still | 73 s, with 2.9 GB resident in the command | 1.2 s |
| A small bank, followed through S3 until its cluster was killed | | 1.5 s |
| Meridian on 300,000 edges | | 2.8 s |

A promoted Meridian gave four routes just as its original had. No standby has been timed under a heavy flow of steps.
