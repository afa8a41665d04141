# A refused start of `kafka out` left its tuples leased

- **Found by** an outside test of the connectors on real processes, by a model.
- **How it showed.** It was started on a topic that it could only read. Started on the right one, it sent none of 200 tuples.
- **Cause.** It leased a batch before it had written to the topic, and only the same topic and group can end that lease.
- **Fix.** It asks for its rights before it leases. A batch that a later refusal leaves still waits for the same group.
- **Cost.** One call to a broker at each start.
- **Test.** `tools/kafka/run.py --mishaps forbidden_topic`.
- **Open.** Two fixes for that were weighed, and neither was built (`refused-kafka-out-keeps-batch`). Asking for the rights before each lease only narrows the gap. Giving the batch back needs a new request, which the node must refuse once a successor has fetched that batch, or its tuples would be sent twice. A node does not know who has fetched one.
