# After a broker lost the end of a log, `kafka in` skipped new records

- **Found by** an outside test of the connectors on real processes, by a model.
- **How it showed.** A log of 100 records was cut to 50, and 80 new ones followed. The connector stored 30 of them, and said nothing.
- **Cause.** Progress was a bare offset, and Kafka gives lost offsets out again.
- **Fix.** [The same log](../the-same-log.md): the last record is read again before each batch, and a mismatch stops every start. A reset of the offset then gives the log a new name, so that the space's old marks do not drop the new records.
- **Cost.** See the design.
- **Test.** `tools/kafka/run.py --mishaps lost_end`. `ResumptionTest` mixes cuts, new topics, expiry and resets.
