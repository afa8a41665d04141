# A Kafka reader's late successor applied the last request again

- **Found by** the model that made [repeats idempotent](kafka-replay-reopens-road.md).
- **How it showed.** A reader died after its row was saved, and another feed then set that edge. A successor 20 minutes later set it back.
- **Cause.** Only the idempotency key knew of the request. It lasts ten minutes, and changes with the request's text.
- **Fix.** The request names its partition and its end (`FeedPlace`). The service saves that as a `FeedEnd` after the rows and before its reply. A repeat that the space has reached is judged, so that its bad records are set aside, and is not saved.
- **Cost.** A second commit for each request of a Kafka reader, and a row for each partition. It needs the rules of level 6.
- **Test.** `tools/kafka/run.py --mishaps traffic`, whose successor has another flag, and `late_successor`, which waits.
- **Open.** If the service dies between the rows and the mark, and the reader stays away for ten minutes too, the request applies again. The rows lie in many partitions, so no one commit can hold both.
