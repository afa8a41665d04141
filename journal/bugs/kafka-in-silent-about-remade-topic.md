# A topic that was made anew was read without a word

- **Found by** an outside test of the connectors on real processes, by a model.
- **How it showed.** The topic was deleted with 50 unread records while the connector was stopped. It then stored 30 of 80.
- **Cause.** Kafka deletes a topic's offsets with it, so the group looked new. A restart counted as consent, although a supervisor gives that at once.
- **Fix.** [The same log](../the-same-log.md): the bookmark outlives the topic and has its id.
- **Cost.** An operator must reset the offsets after making a topic anew.
- **Test.** `tools/kafka/run.py --mishaps remade_topic`.
