# A backup from before a topic was made anew went on without a word

- **Found by** an outside test of the clients and connectors, by a model. No release has it.
- **How it showed.** The backup lacked 20 records of the old topic. `kafka in --restored` read the new topic, and said nothing of them.
- **Cause.** The bookmark kept no trace of the old topic, so the backup seemed merely not to have begun the log.
- **Fix.** The bookmark lists the logs that its group has left, and how far it had read each. A restored space that lacks some of that stops, and names the offset to go on from.
- **Cost.** About 100 bytes in the bookmark for each such log.
- **Test.** `tools/kafka/run.py --mishaps restored_after_remade_topic`, and `ResumptionTest`.
