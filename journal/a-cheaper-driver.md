# A cheaper driver

## The problem

`meridian bench` shares a machine with what it measures, and its own delay counts against the service. Matching lookups with context switches had shown four faults.

| Fault | Change |
|---|---|
| Netty rounds a timer up to a millisecond, so lookups left in bursts, 1.2 ms late at the median. Each reply also had to wake the driver. | A lane naps for 250 µs, and then polls its sockets. |
| The connection that was freed last was used next. Replies come in bursts from one of the service's threads, so three of those were 99%, 17% and 73% busy. | A quarter of the connections take turns, and the others are spares. Taking turns over all of them had cost the service 6 µs a lookup. |
| Parsing each reply's headers was a large part of the driver's work. | A whole, successful reply is recognized by its status and length. Netty decodes any other. |
| "The driver's own delay" left out the wait for a connection. It said 14 ms when the p99 was 455. | It now runs until the request is written. |

The load is still open-loop. Lookups are due at random moments, their delays count from then, and a lane opens more connections when all are busy.
A lane now takes 25,000 lookups a second; the first four had taken half as many.

## What the driver alone changed

One node and one service ran unchanged, on 20 million edges and seven cores of a busy machine. The drivers took turns, for 12 s each, at 20,000 updates and 25,000 lookups a second.

| Driver | Pair lookups' p50, ms | p99 | p99.9 | Its own p50, p99 | Service's cores | Driver's |
|---|---|---|---|---|---|---|
| 0.4.0's | 2.4, 2.7 | 20.5, 23.2 | 40, 63 | 1.2, 6.6 | 2.5, 2.4 | 1.0, 1.0 |
| New | 0.8, 0.9 | 9.4, 12.7 | 27, 21 | 0.3, 3.6 | 2.2, 2.3 | 0.8, 0.9 |

So the driver halves the measured tail, and figures from the two drivers must not be compared.

## The second round

At 250,000 lookups a second the driver still took 6.3 of 32 cores, and [the machine was full](the-services-tail-and-cost.md). Its profile was 55% kernel and 27% Netty.

| Change | Alone, at 50,000 lookups a second on seven busy cores |
|---|---|
| Without TLS, `DirectChannel` reads and writes the socket itself. A lane also draws 32 lookups together. | 1.4 and 1.4 cores became 1.2 to 1.3, in five runs. |
| A lane opens nearly all its connections beforehand, and at most two at once later. | Before, three runs of five had a p99.9 of 115 to 167 ms, at the same moment on two separate services. Two runs since had 27 and 36. |

The second fault fed itself. After a stall each waiting lookup opened a connection, on the thread that was already late. We had taken those spikes for the service's collections.

Pipelining would halve the kernel's work on both sides. It was not built, since the job's clients send one request at a time.
