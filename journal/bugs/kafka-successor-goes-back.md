# A successor sent only the older half of a saved batch

- **Found by** an outside test of the connectors on real processes, by a model.
- **How it showed.** Two records set a way to 50 km/h and then blocked it. The successor added a third, got 413, and sent the first alone, which opened the way.
- **Cause.** It sent at least the noted records, and halved without regard to them.
- **Fix.** Its first request [ends exactly where the noted one did](kafka-replay-reopens-road.md).
- **Cost.** None.
- **Test.** `tools/kafka/run.py --mishaps traffic`. It adds a record before the takeover, which would change the request's key.
