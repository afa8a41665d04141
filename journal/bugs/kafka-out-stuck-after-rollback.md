# A rollback stopped kafka out at its open batch

**Found** by a new tester of 0.7.0, a model.

**Symptom.** One tuple with a newer field in the open batch kept all of its partition from being sent, for good.

**Cause.** The batch was decoded only by the present program.

**Fix.** It is decoded by the latest program that accepts it. It cannot be given back or thinned, since Kafka may have it already.

**Test.** `StreamsTest.anOpenBatchKeepsItsNewerFieldsThroughARollback`.
