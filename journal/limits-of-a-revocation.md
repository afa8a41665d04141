# What a revocation cannot reach

Two scripts show a revoked token at work. In both, the process that accepts it has exactly the same memory and disk as if the token had never been revoked. So it can refuse that token only by refusing good ones too.

| Case | The only safe rule | Why not |
|---|---|---|
| A service hears from no node. | Refuse all named tokens after some silence. | `stale=ok` exists to answer during such a silence. |
| A loss is accepted, and every remaining folder missed the revocation. | End all named tokens with the loss. | Every application would stay locked out after the cluster is back, until each has a new token. And `access revoke` had exited with 1, unless the folders are old copies. |

A stored list of services would never shrink. So the command waits only for [those that still have a connection](bugs/revoked-token-works-at-service.md).

So the commands now say what they know. `access revoke` says that every node has saved the revocation, and what that leaves out. A command that accepts the control group's loss tells the operator to check `access list`.
