# An outside authority named "Blackboard …" made owners

**Found by** a check of the fixes to access, by a model.

**How it showed.** An authority `CN=Blackboard HTTPS CA` was appended to a node's `ca.pem`. The holder of one of its certificates added an `admin` token.

**Cause.** `Trust` knew the cluster's own authorities by the start of their name, and that is a likely name for a company's authority too.

**Fix.** The whole name must be one that `blackboard credentials` has ever given: `CN=Blackboard ca`, with or without a UUID.

**Cost.** None.

**Test.** `TrustTest`, whose outside authority now has such a name. One of its two cases failed before the fix.

**On the way.** Counting the file's first authority as the cluster's own would also serve handmade credentials during a change of authority. But whoever put the outside one first would open the hole again, so [only clients do that](change-of-handmade-authority-cuts-clients.md).
