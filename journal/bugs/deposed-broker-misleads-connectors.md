# A deposed broker made `kafka in` stop for good, and `kafka out` send a batch twice

- **Found by** an outside test of 0.6.0 on real processes, by a model. It left two leads, and both were real: a reader that starts at such a broker took "out of range" for a loss, and a sender overwrote its true progress with the stale number before it demanded `--resend`.
- **Cause.** Each verdict rested on whichever broker Kafka's client had picked.
- **Fix.** [A census of the brokers](../a-census-of-brokers.md). The record by which a sender learns whether it has been fenced now says nothing, where it used to restate the progress.
- **Test.** `tools/kafka/run.py --mishaps deposed_broker`, in which all three of 0.6.0's connectors stopped, and `CensusTest`.
