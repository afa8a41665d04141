# A node that had missed a deploy took a tuple that did not match

- **Found by** an outside test of the clients, by a model.
- **It showed** at a node that was paused while a deploy stopped a field's record from folding case. A take of "Ann" consumed "ann".
- **Cause.** The old constructor made the template's value. A partition sees only the bytes.
- **Fix.** If an HTTP template names a field whose type holds a record, the node first confirms the space's program. That covers reads, counts, takes, leases, watches and explanations. Keys are left as they were, so that lookups pay nothing.
- **Cost.** One round trip to the control group for each such request, and 503 if neither it nor most nodes answer. Templates of plain values send nothing more. Not measured.
- **Since** replaced by [a fix for every way in](../records-made-from-text.md), which needs no control group.
- **Test.** `MissedDeployTest`.
