# A broker's restart looked like a topic's deletion

**Found** by a new tester of 0.7.0, a model.

**Symptom.** Under ZooKeeper, `kafka in` exited with "the topic was deleted" at 2 of 8 clean restarts of the only broker.

**Cause.** Such a broker answers before it has any metadata. Its word counted if all brokers that it took for alive agreed, and it knew none.

**Fix.** A broker that knows no live broker is not believed. That was the tester's reading and the first fix, but the script still failed, so such a broker probably hears of the brokers before the topics. A topic now counts as deleted only after it has been absent at every look for 30 s, which delays a true report by as much.

**Test.** `CensusTest.aBrokerThatHasHeardNothingYetProvesNoDeletion`.
