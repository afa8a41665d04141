# A large bad record was set aside as an empty one

- **Found by** an outside test of the connectors on real processes, by a model.
- **How it showed.** A bad record of 1.2 MB, in a topic that allowed 5 MB, had a copy with no key or value. Nothing said so.
- **Cause.** The rejected topic had the broker's usual limit, and a copy that was too large was replaced by its headers alone.
- **Fix.** The topic is created with its source's limit, and copies are compressed. One that still does not fit stops the connector, which says what to raise.
- **Cost.** An operator must raise the limit of a rejected topic that exists already.
- **Test.** `tools/kafka/run.py --mishaps large_reject`.
