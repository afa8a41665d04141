# The audit log showed a change that was never made

- **Found by** a reading of the control group, and then shown by an outside test, by a model.
- **How it showed.** After all three nodes were killed, the log had a pause at revision 56, and the space was at 55.
- **Cause.** The leader logged a change as done before it proposed it, since a successor would not know who had asked.
- **Fix.** That line is now a request with a number. Each replica logs the number when the change commits, and the leader then adds the old line. Logging only at the commit would have lost the caller whenever a successor commits.
- **Cost.** Four more lines for each change, among three nodes.
- **Test.** `AuditTest`.
