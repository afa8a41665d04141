# No single broker is believed

## The problem

A broker that is cut off from the controller goes on answering clients, as the leader that it was. Kafka's clients pick a broker for their metadata and do not say which.
An outside test by a model found two wrong verdicts that came of this. I then listed every read on which a connector decides something:

| Read | What a deposed or lagging broker made of it | Shown on 0.6.0 |
|---|---|---|
| The log's end, against the witness | "Kafka has lost the end of its log", stored for good | `cut-broker-feigns-lost-end`; `--mishaps deposed_broker` |
| The consumer's "out of range" | The same, for a reader that starts there | `deposed_broker` |
| The end of `GROUP.progress` | A batch sent twice, or a demand for `--resend` | `cut-broker-doubles-kafka-out`; `deposed_broker` |
| The topic's id | A first batch under the old id, and "made again" | `stale_first_batch` |
| The end of `TOPIC.readers` | An old bookmark, and so an old witness | read |
| A new group's oldest offset and end | A stop over records that were gone before it began | read |
| The other partitions' ends, and their count | A key's newer record passes its older one | read |
| A gap that this replica has not compacted yet | A loss passed over in silence | read |
| "No such topic", and the shape of `GROUP.progress` | A stop over a deletion that never happened | read |

## Options

All but the last were weighed on paper.

| Option | Verdict |
|---|---|
| Commit a record, and read up to it | Sound, but a reader may not write to its source. It would mend two rows of nine. |
| Ask the controller | No call that it answers gives an epoch to a user with only a reader's rights. |
| Trust a leader whose epoch is at least the witness's | This was 0.6.0's guard. A leader of that very epoch can be deposed. |
| Ask again after a while | A cut lasts as long as it likes. |
| **Ask all brokers** | Chosen. |

## The design

A `Census` asks every broker that any broker lists for the topic's metadata.

- A partition's leader is the one of the highest epoch. A successor would come from its replicas in sync, and would know that it had, so each of those must have answered.
  The question then goes to that broker on a connection of our own (`BrokerLine`), and names that epoch and, for a fetch, the topic's id. So its answer has all that was committed before the census.
- Two ids of a topic have no order. A broker's word counts only if no broker that it takes for alive says otherwise. One that is cut off still lists the others, who contradict it, while they no longer list it.
  One that merely lags leaves the topic in doubt, and readers that start then wait.

A census for each batch would stall a reader whenever any follower died. But a deposed leader shows only committed records, so "the log has this" is true from any broker, and only "the log lacks this" needs the census. `Leaders.ask` takes that distinction as an argument.

The group's consumer still fetches from wherever it likes. After each fetch the batch's last record, and the witness before it, must be in the log of the right id. If the new record is not, the batch is fetched again.

The probe's consumers went, with their tricks for making a consumer ask one thing. A batch now takes two fetches and one request for metadata. It took an end, an epoch's end, a fetch and a description.

## Cost, and what I got wrong

A start or a verdict waits while a replica in sync does not answer, which lasts until the controller fences it: 9 s by default. A producer with `acks=all` waits as long.

I first meant to confirm the leader after each read. Before is what counts: all that the reader knows is older than the census.

A broker that takes all others for dead, and is then cut off, cannot be told from the last one alive, unless another broker answers too. A client that reaches only it can commit nothing either.

`tools/kafka/bench.py --records 3000000` ran twice on each build, in turn, on a machine at load 45 to 60. `kafka in` moved 507,000 and 282,000 records a second on 0.6.0, and 456,000 and 283,000 with the census and [listed marks](bugs/restored-reader-lacks-earlier-program.md).
The connector took 8.6 and 7.6 µs a record, against 7.6 and 8.1. The nodes took 8 to 14% more, but also 6 to 20% more in `kafka out`, which neither change touches. So this does not show what the lists cost.
