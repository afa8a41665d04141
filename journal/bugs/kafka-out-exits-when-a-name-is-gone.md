# A connector exited when the broker's name was gone

**Found** by an outside tester of 0.7.0, a model.

**Symptom.** In an outage that took the name of `--kafka` with it, `kafka out` exited after a minute.

**Cause.** Clients are made long after the start, and Kafka's constructors call an unknown name a mistake in the settings.

**Fix.** All clients are made in one place. They start from every broker that has been heard of too, and once there is one, unknown names are an outage.

**Test.** `vanished_name` in `tools/kafka/replica_mishaps.py`.
