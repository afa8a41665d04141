# A replaced owner's token went on working at a service

**Found** by an outside check of [the fix that lets services accept that token](owners-token-refused.md), by a model. No release has it.

**It shows** when the token is replaced, and a service restarts before the nodes. A connection made then stayed the owner's, and closed a road.

**Cause.** A connection's token is judged once. Only named tokens were watched afterwards, since the owner's used to change only at a restart.

**Fix.** `Guard` watches the owner's token too, and `Keyring` has all connections reviewed when it learns another digest.

**Cost.** While the nodes have different tokens, a service may close the owner's connections several times.

**Test.** `GuardTest`.
