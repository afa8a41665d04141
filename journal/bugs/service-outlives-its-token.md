# A Meridian service went on after its own token had ended

**Found** by a model. It stood in the known issues without a test. 0.5.0 has the same code.

**It shows** when the token of `meridian serve` is revoked. Callers got 503 with the advice to retry, for good, while `/health` said 200, so nothing restarted it.

**Cause.** The service could hear of no more revocations, so it forgot all tokens, and did nothing else. It reads its token only at its start, and could never recover.

**Fix.** `meridian serve` prints the cluster's reason and exits with 1. A supervisor then starts it with whatever token its folder has.

**Cost.** None.

**Test.** `RolesTest.aServiceWhoseOwnTokenEndsSaysSoAndExits`.
