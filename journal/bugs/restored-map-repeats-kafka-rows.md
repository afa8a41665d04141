# After a restore, Meridian's reader repeated or missed rows

- **Found by** a model's reading of the manual, and then on real processes.
- **How it showed.** A restored space needed a new group. That read the whole topic again, and undid another feed's later row.
- **Cause.** The backup held the reader's place (`FeedEnd`), but no reader could ask for it.
- **Fix.** `meridian traffic` takes `--restored` like the other connectors, and asks through `/v1/feed-end`. It does not take a group over unasked, since a copy that runs beside its original would split the rows with it. A request now names its space too. Otherwise an old reader whose service had followed the restore would store its own, later place there.
- **Cost.** Two more calls at each partition's start. It needs the rules of level 6.
- **Test.** `tools/kafka/run.py --mishaps traffic`.
- **Later.** [A request that was open at the backup still applied again](restore-repeats-open-kafka-request.md).
