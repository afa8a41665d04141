# Over a slow link, Meridian's reader never got past a backlog

- **Found by** an outside test of the connectors on real processes, by a model.
- **How it showed.** At 80 kB/s, each request of 1 MB was 12 s old when it arrived, and was refused.
- **Cause.** A batch shrank only after a 413.
- **Fix.** A request that was refused as too old at its first attempt is halved, and later ones grow back slowly. One that may have applied keeps its bounds, which took [another fix](slow-link-stalls-next-reader.md).
- **Cost.** None.
- **Test.** `tools/kafka/run.py --mishaps traffic`.
