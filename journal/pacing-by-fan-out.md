# A partition slows its rhythm as its fan-out grows

## The problem

On separate machines of 2 cores, relay with uniform keys did 1.97 million tasks a second on 4 machines and 2.14
million on 16. The system took 40% of every machine. A batch lasted at most 4 ms and sent on every channel, so the more
partitions there were, the less a chunk carried; and each chunk cost an outbox row and two positions on three
replicas, a frame, and an acknowledgement in another frame. At 1,000 partitions a chunk was one tuple.

The wrong guess was that load would make batches grow by itself. It does when the queue forms at the leader. Here it
formed in sockets, and leaders kept running tiny batches.

## Options

| Option | Built | Result |
|---|---|---|
| Forward tuples through a grid of *partitions*, so that each has 62 channels | No | It logs every tuple twice, changes the disk format, and a third partition without a majority would stop tasks that do not need it. |
| A budget of frames a second for each node | No | It cannot tell bulk from the phases and reports that a run waits for. |
| Fewer partitions | Yes | 3.7 million against 3.1 on 16 machines, with 16 partitions in place of 64. It leaves cores unused. |
| **Pace: a span that grows with the channels in use** | Yes | Below. |

The span is a third of a millisecond for each channel past 16 that awaits an acknowledgement. A batch may last that much
longer, and the next chunks are not taken in until it has passed. Each post says how long it may linger, half a span, so a
relay needs no policy of its own. A chunk acknowledges the opposite channel, and a separate acknowledgement waits eight
spans for such a chunk. Reservations' letters are taken in at once, and three nodes with 12 partitions are never paced.

| Millions of tasks a second, 250,000 tokens a machine | 4 machines | 16 machines |
|---|--:|--:|
| Before | 1.97; later 0.94 and 0.99 | 3.1 |
| A fifth of a millisecond a channel, lingering a third of a span | 1.0, 1.4 | 5.9, 8.1 |
| A third of a millisecond, lingering half | 1.5, 1.5 | 7.8, 10.1 |

Four machines have 16 partitions and are not paced, so that column shows the machines' noise, and some unrelated work on the
engine. It looked like a regression until both builds ran side by side. In the simulator, 250,000 tasks on 100 partitions took
420,000 posts unpaced and 170,000 paced.

Long batches also fold more writes to one counter into one row of the entry. So 16 machines do more for each core than 4.

Three nodes on one busy machine showed no difference beyond noise. Five runs each of relay, taken in turn, gave 8.4 to 10.7 million
tasks a second before (median 10.3) and 9.1 to 12.9 after (10.2).

## The price

A workload that is wide but has few tuples in flight waits a span at each hop. Among 1,000 busy partitions a hop takes about half
a second, and a scan of the counters takes 9 to 30 s.

That exposed an old bug. A client waited 2 s for a fresh version and then asked again, for a *newer* one, so under this load
every scan failed. It now waits for half its timeout, and `await` doubles its wait.
