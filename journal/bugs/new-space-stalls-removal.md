# A space that a survivor had not heard of made a removal ask for a loss

- **Found by** an outside test of clients' histories, by a model.
- **How it showed.** One node lost power, a space was made, and the others lost power too. With one of those gone for good, `cluster remove --no-disk-restored` demanded `--accept-data-loss` for that space.
- **Cause.** The flag covered only replicas that had once been sure. A replica that was opened after the reboot had acknowledged nothing, but did not count.
- **Fix.** A replica is intact from when its node creates it, unless the folder may have lost an earlier one. That also covers a replica that was being added when the power failed. No token makes such a replica sure.
- **Considered.** Comparing the folder's earlier boot ids with those of the group's founders. The map drops the founders once the group has formed.
- **Cost.** A small record in the log whenever a map gives a node new replicas.
- **Test.** `NoDiskRestoredTest.theWordCoversASpaceThatASurvivorHadNotHeardOf`.
