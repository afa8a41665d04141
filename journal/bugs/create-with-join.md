# `--create` beside `--join` started a second cluster

- **Found by** an outside test of the core, by a model.
- **It showed** when the first node kept both flags and its disk was replaced. It became a healthy cluster of one, and took about a third of the others' writes.
- **Cause.** `Enrolment.start` looked at `--create` alone.
- **Fix.** `--join` wins, and the log says so. Refusing the pair would stop nodes that have run with both for months. [Every call names its cluster](../naming-the-cluster.md) has the design, what was rejected, and the cost.
- **Test.** `ReturningMachinesTest.aNodeThatIsToldBothToCreateAndToJoinJoins`.
