# Meridian's Kafka reader could apply a request again, and a feed's end could fall

- **Found by** reading: the first by the model that [added the feed's end](kafka-late-successor-repeats-request.md), and the second in an outside test of 0.6.0.
- **Cause.** The rows and the end were separate writes, and the end was a row that the last writer set.
- **Fix.** [One task](../a-kafka-request-is-one-task.md) compares the mark, raises it and emits the rows. A backup so has all of a request or none.
- **Test.** `FeedPlacesTest`, on five of the programs and during releases. With the service made to write in steps, as on 0.6.0's rules, it fails: a late request lowers the end, and its rows apply again.

## Three scripts that gave no verdict on 0.6.0

| Script | Why | Its replacement in `tools/kafka/run.py --mishaps` |
|---|---|---|
| `kafka-replay-reopens-road` | It killed the reader at its first POST, which saves a witness. | `closure_outlasts_successor` kills it at the first with rows. It also closes the road without waiting to see the row. |
| `kafka-successor-goes-back` | The same. | `successor_splits_backlog`, with the same map and records, and a fresh route after each request. |
| `known-K19` | It expected readers to go on in a topic that was made anew. They must stop until their group is reset. | `stale_broker` has the same brokers and six paused readers. It requires that stop, no record before the reset, and each once after it. |

On 0.5.0 the first two replacements fail, with the faults that their scripts showed there.
