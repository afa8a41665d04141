# A revocation succeeded while a removed node's service accepted the token

**Found** by an outside tester of 0.7.0, a model. The project's own trials had shown the case in which the node goes on running, and had called it a bound.

**Symptom.** A node behind a cut went on renewing its service's lease. Once it was removed, `access revoke` asked only the others, and exited with 0.

**Cause.** A node trusted its last map without limit, and the map forgot it at once.

**Fix.** From level 8 on, [nodes have leases too](../limits-of-a-revocation.md#a-lease-for-nodes), and the map lists a node that left unheard until those have ended. The cost: `access revoke` exits with 1 for about two hours after a dead node's removal, and a node that has had no working group for an hour accepts only the owner's credentials.

**Test.** `NamedTokensTest.aNodeThatIsRemovedBehindACutIsListedUntilItsLeasesHaveEnded`, with and without restarts.
