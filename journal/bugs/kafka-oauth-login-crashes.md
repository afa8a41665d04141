# No connector could log in with OAuth

- **Found by** an outside test of the connectors on real processes, by a model.
- **How it showed.** `NoClassDefFoundError` at each start.
- **Cause.** Kafka's client needs Jackson 2 for that, and does not declare it.
- **Fix.** `lib/kafka` has it, and jose4j.
- **Cost.** Three more jars.
- **Test.** `tools/kafka/run.py --mishaps oauth`.
