# A renewal dropped the certificates' hosts

**Found** by an outside tester of 0.7.0, a model.

**Symptom.** `blackboard credentials` without `--host` left only loopback's names, and exited with 0. Nodes load the file within a second, so all HTTPS clients would have failed.

**Cause.** The hosts came only from the flag.

**Fix.** Without the flag they are read from the folder's certificate. With it, the command names those that go.

**Test.** `AuthorityTest.aRenewalKeepsTheHostsUnlessItNamesOthers`.
