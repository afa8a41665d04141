# `kafka in` never exited if no broker answered at its start

- **Found by** an outside test of the connectors on real processes, by a model.
- **How it showed.** It still ran after 150 s, and its supervisor saw a healthy process.
- **Cause.** A consumer's poll does not fail for want of a broker.
- **Fix.** Every reader first asks for its topic, and a timeout ends the command.
- **Cost.** None.
- **Test.** `tools/kafka/run.py --mishaps no_connection`.
