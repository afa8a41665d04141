# A topic becomes tuples exactly once

## The problem

A model that built a dispatch service on 0.4.0 wrote its own offset table and deduplication. A write is not atomic across partitions, so a crash leaves a batch saved in some and not in others.
An idempotency key repairs that only for 16 minutes, and only if the batch is cut exactly as before.

## Options

The first four were weighed on paper.

| Option | Verdict |
|---|---|
| Keys that last longer | It only moves the limit, and each batch costs memory until then. |
| A rule in the user's program that compares offsets | It needs a row for each key, a task for each record, and an offset in every type. |
| Send each batch to one partition with its offset, and let channels carry the tuples on | The batch is atomic, but each tuple is logged twice, and a table's row cannot travel so. |
| Fence the old owner with an epoch | The successor would still have to learn what each partition had got. |
| **Each partition stores how far it has had each source** | Chosen. |

`Request.Append` carries each tuple's offset. The partition drops those before its mark, and stores the new mark in the entry that has the tuples. Every sender sends a partition's records in order and with no gap,
so two at once are harmless. Nothing is fenced, no clock is read, and batches may be cut anywhere. The group's offsets only say where to begin. The cost is one small row for each source in each partition, kept for good.

## What a mark alone gets wrong

| Case | Remedy |
|---|---|
| A deploy changes a key function in mid-batch. A record then goes to a partition whose mark says nothing about it. | Marks are kept by revision, and a partition serves only the revision that it is in. A sender of a new revision first reads all older marks, and places the records in doubt with the older program to see which were saved. |
| A deploy makes a bad record good, after younger ones were saved. | Bad records are set aside before their batch is sent, and the older program judges those in doubt. |
| The topic is deleted and made again, and counts from 0. | The source's name has the topic's id. |
| Kafka forgets an idle group after seven days. | The space also stores the end of the last whole batch. |
| A staging cluster uses the same group name, and gets half the partitions. A restored space has no marks. | The group's offsets carry the space's identity, and another is refused. |

Backups [came to hold the marks](bugs/repeat-after-restore.md) only later, since a restore may change the count of partitions, which needs the old placement.

## Speed

`tools/kafka/bench.py`: 10 million records, 100,000 keys, 12 partitions. One broker, three nodes and the connector shared 8 cores, on a machine at load 40 to 50. Each build ran twice, in turn.

| Build | Thousands a second | Connector, µs each | Three nodes, µs each |
|---|--:|--:|--:|
| First | 417, 431 | 5.17, 4.98 | 12.1, 11.8 |
| Parser buffers for each thread | 489, 496 | 3.57, 3.45 | 10.6, 10.8 |
| Also a young generation of 512 MB, with compact headers | 482, 552 | 2.89, 2.95 | 11.2, 9.8 |

An earlier run of the first build gave 374. I expected JSON to be the limit. A fifth of the connector's samples were instead in Jackson's shared pool of buffers, for which twelve threads contended, and collections took 9 s of its 50.

The cores were full, and the nodes use three quarters of them: about 3.5 µs for a record in each replica. Over both directions a third of their samples are in `PageKeys.find`, which is cache misses in a bag of 10 million tuples.
Sorting each batch by key was not tried, since the leader's inserts are only 12% of those samples, and followers get sorted entries already.

Two inputs were not tuned for. With 96 partitions and 5 million keys, the rate was 460,000 in and 613,000 out. With every record at one key it was only 88,000 in, on idle cores.
A consumer has one fetch open at a broker. While the busy partition was paused, that fetch named only empty ones, and lasted Kafka's usual 500 ms. With `fetch.max.wait.ms` at 20 the same input gave 440,000, and the usual one 517,000.

## Under faults

`tools/kafka/run.py` sends numbered events through `kafka in`, a counting rule and `kafka out`, with two processes of each. No record was lost, doubled or out of order in these runs.

| Faults | Records |
|---|--:|
| 16: connectors killed, stopped and paused; one node and all nodes killed; the broker killed and paused; deploys | 4,986,000 |
| The same once each, with Meridian's reader beside them | 4,166,000 |
| The broker killed, and away for 17.5 minutes | 348,000 |

All had one broker, so no run saw a Kafka partition change its leader. A restart by `SIGTERM` usually stalled the flow for 2 to 6 s, and once, on busy cores, for about 17 s, which I did not trace.
