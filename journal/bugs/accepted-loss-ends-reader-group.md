# After an accepted loss, Meridian's Kafka reader needed a new group

- **Found by** a review of [the promises that had been weakened](../weaker-promises.md).
- **Cause.** A group's purpose counted the space's losses, so that no reader would pass over lost rows in silence. The only way on was a new group, which replays the topic over other feeds' rows.
- **Fix.** The group goes on from its bookmark, as `kafka in` does, and says that earlier rows may be gone. The count stays in the stored text, for readers of 0.6.0, and is left out when purposes are compared. It also enters a request's key, since a key from before a loss can be refused.
- **Considered.** Going back to the space's own mark. Partitions lose different amounts, so the mark says nothing of the cells. If its partition was emptied, the whole topic would come again.
- **Test.** `tools/kafka/run.py --mishaps accepted_loss`.
