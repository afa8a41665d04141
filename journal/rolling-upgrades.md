# Rolling upgrades from a release that knows nothing of them

Up to 0.4.0 every upgrade stopped all nodes, services and clients at once, which no company with hundreds of machines can do. The next release had to
roll from 0.4.0 *unmodified*, and back, while seven changes of format were being made beside each other.

0.4.0 tolerates little. It refuses an unknown request and keeps the connection, and it keeps an unknown bookkeeping row without keeping it up to date. An unknown peer message closes
the link, unknown mail is dropped so that the space hangs, and an entry of an unknown format stops the node. So the new release writes only 0.4.0's bytes until the operator finalizes.

## One level, not versions for each message

| Option | Verdict |
|---|---|
| Negotiate a version on each connection | A log entry outlives its connection, and reaches followers that its writer never met. It also cannot give a way back. |
| A version for each kind of request, as Kafka has | Multiplies the cases to test. |
| One level in the cluster map, as CockroachDB has | Chosen. Everybody reads a form before anybody writes it, so processes may hear of the rise at different moments. |

**Where the level lies.** The map is a field of five released messages, so it cannot gain a field. A second map type would have needed a twin of each. The level is instead a row of the
map's list of replications, under a space id that cannot exist. One place took that row for a space with five replicas, and would have grown the control group; a test now covers it.

**A partition stores its own level.** The first idea was that a leader asks its node. But a failover can go to a node that has not heard yet, whose leader would then ignore rows that its predecessor
stored. So the first leader that hears writes one row, and entries and checkpoints take their format from that row. The format then needs no gate of its own.

## Telling the releases apart

The plan had a new request that clients send first, and hello version 5, with a second dial for a node that had slept through the rise. Two things spoke against it. A 0.4.0 node that is still
asking whether it is a member closes the connection on an unknown request, and would have lost the question behind it. And the second dial would make each late node look dead for a moment.

0.4.0 draws only positive sessions and counts calls up from 0, yet accepts any number. So a negative session or first call number carries the level (`Speaks`). No frame is added, and nothing is dialled twice.

An old client is refused as busy, and not for good. 0.4.0 reports a refusal for good as `TOO_LARGE`, on which a feed would drop its data.

## The guard

| Option | Verdict |
|---|---|
| A second list, of level 5's shapes | Every branch would edit the same lines, and every moved class too. |
| `@Since(5)` in the source, against 0.4.0's frozen list | Chosen. Types are matched by shape, so packages and classes could be renamed in the same hour without touching it. |

A case added to the inner sealed type `Request.Change` used to renumber all later requests. The codec now numbers marked cases last, so that mistake can no longer be made.

The simulator has no 0.4.0 in it. Decoding its frames with old decoders would miss whatever lies in an opaque body, as requests, replies, mail and rows all do. So the codec itself reports each marked value that it
writes, wherever it ends up; unmarked types pay nothing. What that cannot see is a new meaning in old bytes, or a new form written by hand. Sample bytes and the run on real processes are for those.

Programs needed no gate: this release accepts no program that 0.4.0 refuses, and a digest of the API says so if that changes.

## Handing over before a stop

A node now passes its leads on at SIGTERM, all at once, so that a run is disturbed once. It prefers followers that are warm and not busy. Each group is handed on only once, or nodes that all stop together would pass their
leads round until their patience ended.

Three nodes and two services on 7 shared cores of a busy machine, with 1 million edges and 3,000 updates a second, rolled five times:

| The node that stops | Stops | Stops with an update over 400 ms stale | Slowest acknowledgement near one |
|---|--:|--:|--:|
| 0.4.0, which just ends | 6 | 6 | 397 to 606 ms |
| This release | 9 | 0 | not listed, as none was 400 ms stale |

The first roll from 0.4.0 therefore still costs an election for each node. The new command could ask the old node to hand over, but 0.4.0 gives a lead only to the node that its map prefers.

Nine more rolls, on a machine that was busier still, had updates up to 3.3 s stale. The worst came when `cluster roll` stopped a node while the one before was
still judged slow: it waited for leads to return, and a slow node is owed none. It now waits for that verdict to end too. The other peaks, of 1 to 2.3 s, came as a cold process took its leads back, and remain.
One earlier roll from 0.4.0 had a stall of 5.6 s, whose logs were not kept; fourteen more rolls did not repeat it.

## At 40,000 updates a second

Two runs used 32 cores, 50 million edges and two services. Their steps were shorter than the manual's 240 s, but each roll took about 30. No request failed and no checked answer was wrong.
The first ran out of time after its last step had been judged, so its bank was not audited.

| Step | 6bbaedf5, 90 s: freshness p99, worst | Acknowledgements, pairs: p99 | With [no hold](a-deploy-without-a-hold.md), 55 s: freshness | Acknowledgements, pairs |
|---|--:|--:|--:|--:|
| Forward | 627, 963 | 118, 77 | 561, 909 | 202, 6 |
| Back | 303, 414 | 62, 107 | 362, 500 | 59, 10 |
| Forward again | 561, 811 | 183, 204 | 684, 999 | 220, 169 |
| Finalizing | 2,523, 3,277 | 1,163, 176 | 893, 1,303 | 63, 72 |

The second run also had other changes, above all to lookups, and its processors waited for their host nearly four times as long.

We expected peaks as cold nodes took their leads back, but with spare cores those stayed under 700 ms. The peaks of a roll came as a node of 0.4.0 stopped, since that hands nothing over.
The way back, in which this release stops, had none. The slow lookups were not traced.

## What else it found

The new row moved the simulator's stories, and `OutgrownNodeTest` failed: a small node passed its budget by 8 KB. That was no fault of the row. At level 4 the same script failed in 4 of 16 seeds,
because replicas were taken on up to the last byte and their bookkeeping then grew. With a 64th of slack, 32 of 32 pass.
