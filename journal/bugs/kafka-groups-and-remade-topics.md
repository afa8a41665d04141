# Three ways in which a reader of Kafka skipped records

| What it took | What happened, with no error |
|---|---|
| Two clusters started `kafka in` together, on the default group. | They got 498 and 502 of 1,000 records. Each partition of a new group was claimed by itself, so neither process met the other's claim. |
| Two Meridian clusters followed one topic, on the default group. | They got 252 and 248 of 500 rows. That reader claimed nothing. |
| A topic was deleted, made again and refilled while its reader was paused for a few seconds. | The first 100 of its 300 records were skipped. Kafka's consumer keeps its position, and the topic's id was read only when a partition was assigned. |

Every offset that a group stores now carries the topic's id and the group's purpose, for all three commands. The owner of partition 0 decides a new group's purpose, and the others wait for it.
Claiming first and comparing afterwards would leave both claims in the group, and so refuse the winner too at its next start.

A worker asks for the topic's id after it has fetched each batch, which costs one call to a broker. An offset that is stored late under an old id is ignored.
A broker whose metadata lags could [still vouch for the old topic](kafka-stale-broker-doubles-remade-topic.md).

`tools/kafka/run.py --mishaps` has the first and third cases.
