# The end of a run is found with hashed channel counts

## The problem

A run must be reported finished only when nothing can fire and nothing is in flight, among 1,000 partitions
that fail over and move. Meridian asks this once for each of five stages, several times a second, so the
answer's latency is part of freshness.

## Options

| Method | Waves | Report size | Trouble |
|---|---|---|---|
| Summed sent and received counts, one wave | 1 | 2 numbers | Wrong: counts of different channels cancel while a tuple is in flight. |
| Two waves that agree | 2 | 3 numbers | A second round trip through the tree per stage, and it must poll. |
| Wait until every chunk is acknowledged | 2 | 2 numbers | Acknowledgements would have to be prompt, which doubles the messages. |
| Each channel's two counts agree | 1 | up to 2,000 numbers a partition | The root would compare a million channels. |
| **The same, hashed** | 1 | 128 bits | A false "equal" has a chance of 2^-128. |

Channel counting has the property that matters: reports may be of any age and arrive in any order. If each
describes a committed idle state and every channel's counts agree, those states form a consistent cut in
which nothing can happen. So partitions push a report when they go quiet, nobody polls, a stale report from
a deposed leader is as good as any, and nothing is ever withdrawn.

Its only flaw was size. Adding a hash of (sender, receiver, sequence) for each chunk sent and subtracting it
for each accepted gives a sum that is zero over the space just when the two sets of chunks are equal, and
sums add up a tree.

The same sum, restricted to chunks of older versions, closes a version for a snapshot, and the same "quiet"
drains a space for an upgrade. One mechanism does all three.

## What had to be ruled out

The proof assumes that an idle partition wakes only by a message. Four things break that:

- **Clients' writes.** In runs they wait in the inbox. Otherwise `await` counts only
  [reports made after it began](#an-await-asks-a-question).
- **Timers, lease expiry, takes and retries of parked tasks.** In runs they all happen as a run is admitted.
- **A new leader trying its blocked triggers again.** Those attempts cannot fire, since the state is the one
  reported. But their reservations can straddle the end of the run, and a row lent before the next run's
  writes were admitted would be stale. A round that started in an earlier run is therefore released unused.
- **A stage passed without a log entry.** A new leader may think that an earlier stage is open. Every message
  carries its sender's phase, so whatever brings it work also corrects it. Admission is different, because it
  decides which run a write is stamped with, and is always logged.

## Idle partitions skip stages

At first every partition was told of every stage and answered, so Meridian's five stages on 1,000 partitions cost 10,000 messages a
run, most of them relayed. But "reports may be of any age" already allows more. A report of being quiet with no task below stage *s*
is as true at every stage below *s*, so a parent keeps it and does not probe that child. A chunk that wakes the child carries the
phase, and the hashes stay unequal until it reports again. In the simulator, one tuple walking through 30 stages among 100
partitions takes 850 posts in the tree, where a wave for each stage would take over 6,000.

The tree has a second level only above 33 partitions, which 1% of seeds have. So 6,000 seeds were also run with two children to a
parent and exaggerated pacing, and passed.

Skipping the entry that opens a run was not tried. Every replica would need another way to learn that its state is that version.

## An await asks a question

In a free-running space, `await` first opened a new version, since a report from that version must hold every earlier write. That
cost each partition a synced entry. On 1,000 nodes a new `await` took 117 ms, against a goal of 100, and one that was already waiting
was once 148 ms late, probably because the client renews its call every few seconds.

| Option | Outcome |
|---|---|
| Count the reports at hand | Wrong: a write wakes a partition that has reported quiet. |
| Ask down the tree, and take any leader's word | Wrong: a deposed leader lacks the writes that its successor acknowledged. |
| Leases for leaders | Not built. No other promise trusts a clock. |
| **A numbered question, answered after a quorum confirms the leader** | 37 ms, at worst 72. A waiting `await` was never later than a read of the last commit, in 51 tries. |

The number includes the term of partition 0, so no two leaders ask the same. Only one question is out at a time, or a stream of
awaits would keep any from being answered. Spaces that work in runs are unchanged.

Both wrong options were planted, and **the random simulator found neither**: 1,500 and 3,000 seeds passed. It checks an ending by the
scan that follows, and a few hops are probably over before that scan has its snapshot. An actor that awaited twice with a write
between did not help, and was dropped. Two scripts in `ManyPartitionsTest` do fail, one for each.
