# `--restored` with a new group doubled the whole topic

- **Found by** an outside test of the connectors, by a model. No release had it.
- **How it showed.** A space was restored under another name, and its connector had no `--group`. Eleven records became 21 tuples.
- **Cause.** The default group has the space's name, and progress is kept by group.
- **Fix.** All three connectors refuse `--restored` for a group of which Kafka knows nothing. The right group cannot be guessed, since several may have served the original.
- **Cost.** If Kafka has lost both a group and its state topic, `--restored` must be left out.
- **Test.** `tools/kafka/run.py --mishaps restored_start`.
