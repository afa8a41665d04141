# A node joined, and the audit log said nothing

- **Found by** an outside test of access, by a model.
- **How it showed.** A second node joined and got replicas. No log had a line about it.
- **Cause.** Only operators' requests were logged, and a join is a node's.
- **Fix.** Each replica of the control group logs what committed entries change unasked: joins, new addresses, removals, and the end of an abandoned restore or hold.
- **Cost.** None.
- **Test.** `AuditTest`.
