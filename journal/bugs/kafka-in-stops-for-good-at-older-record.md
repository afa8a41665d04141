# One record in an older form stopped `kafka in` at every start

- **Found by** an outside test of the connectors on real processes, by a model.
- **How it showed.** A record lacked a nested field that its stored row had. The connector exited at each of four starts, with 189 of 200 rows stored.
- **Cause.** Only the client's own refusals were set aside. This one comes from a node, for all of its tuples together.
- **Fix.** A batch that a node refuses is halved until one record remains, which is set aside. The space's marks drop what the first attempt had saved.
- **Cost.** About two more writes for each halving.
- **Test.** `tools/kafka/run.py --mishaps older_record`.
