# A dead reader's successor reopened a closed road

- **Found by** an outside test of the connectors on real processes, by a model.
- **How it showed.** A reader was killed just after its row was saved. An operator closed that edge, and 25 s later the row applied again.
- **Cause.** Each request had a random idempotency key, so the successor's was a new write.
- **Fix.** The successor sends exactly the noted records, under a key made of the log, the group, their offsets and the request. So the group's note needs no new field, and 0.5.0 can still read it. The key also counts the operator's resets, or a deliberate replay would be swallowed.
- **Cost.** None. A successor that comes after the key has expired needs [a mark in the space](kafka-late-successor-repeats-request.md).
- **Test.** `tools/kafka/run.py --mishaps traffic`.
