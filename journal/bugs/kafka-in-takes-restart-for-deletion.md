# A broker's restart looked like a topic's deletion

**Found** by a new tester of 0.7.0, a model.

**Symptom.** Under ZooKeeper, `kafka in` exited with "the topic was deleted" at 2 of 8 clean restarts of the only broker.

**Cause.** Such a broker answers before it has any metadata. Its word counted if all brokers that it took for alive agreed, and it knew none.

**Fix.** A broker that knows no live broker is not believed.

**Test.** `CensusTest.aBrokerThatHasHeardNothingYetProvesNoDeletion`.
