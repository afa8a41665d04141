# `access revoke` succeeded although a service had not heard

**Found** by a reading of the project's own records, by a model, and then shown on real processes.

**It shows** when a Meridian service is paused during a revocation, and then reaches no node. The command exited with 0, and the service went on serving the token.

**Cause.** The cluster did not know its services.

**Fix.** A service's regular question to the control group's nodes now carries a random id and the version of its map. Each node keeps the last one of each open connection. After the nodes have confirmed, the command waits until some node has heard a new enough version from every id that is listed. A process that ends closes its connections, and one that is paused or cut off does not.

**Cost.** A revocation takes up to about a second longer beside services. A service whose machine has died makes it exit with 1 until TCP drops the connection, which the script `dead-service-fails-revoke` shows for 90 s. It begins with level 6.

**Test.** `AccessTest.aRevocationNamesASilentServiceUntilThatHasHeardOrEnded`.

**On the way.** A service is forgotten once all its connections have ended, as when the nodes restart while it is cut off. That stays open, as the known issue `revoked-token-works-at-service`. To close it, a service would have to refuse all tokens after some silence, which [ends `stale=ok`](../limits-of-a-revocation.md).

**Since then,** [a lease](../limits-of-a-revocation.md) has ended what that left. `ServiceLeasesTest`, `KeyringTest` and `RolesTest` test it.
