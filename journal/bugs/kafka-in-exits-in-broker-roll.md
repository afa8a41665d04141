# kafka in exited at a bad record while a broker was down

**Found** by a new tester of 0.7.0, a model.

**Symptom.** Under ZooKeeper, with one of three brokers stopped, the first bad record ended the connector with "Replication factor: 3 larger than available brokers".

**Cause.** The topic of rejected records is made on demand, with the source's count of replicas, and Kafka does not call that refusal retriable.

**Fix.** The connectors wait for the brokers, also for their topics of progress.

**Test.** The tester's script, on three brokers of 3.9.1 under ZooKeeper. The repository's rig has no ZooKeeper, so it has no test of this.
