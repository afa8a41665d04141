# Once its group had expired, Meridian's reader replayed its topic

- **Found by** an outside test of the connectors on real processes, by a model.
- **How it showed.** With no new record, an edge went from 222,000 back to 111,000.
- **Cause.** The group's offsets were this reader's only memory.
- **Fix.** [The same log](../the-same-log.md): it goes on at its bookmark. An operator's reset still replays.
- **Cost.** See the design.
- **Test.** `tools/kafka/run.py --mishaps traffic`.
