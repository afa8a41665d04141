# Commands refused the owner's token

- **Found by** an outside test of access, by a model.
- **How it showed.** An administrator with `ca.pem` and the owner's `token`, as the manual hands them out, could run no command.
- **Cause.** A node's own port judged only named tokens, though its HTTPS knew the owner's.
- **Fix.** `Logins` also compares a token with the one in the node's folder.
- **Cost.** None.
- **Test.** `DoorsTest`.

## At a service

A service that ran with a named token refused the owner's too, since it had nothing to compare it with. At level 6 it now asks the nodes for that token's digest, with each look for news. `RolesTest` shows it.

| Option | Why not |
|---|---|
| Ask a node about each unknown token | The request would wait, with its body, for a caller that has proved nothing. |
| Put the digest in the service's folder | It would go on accepting a token that was replaced because it leaked. |

A digest lets its holder test guesses, so a node gives none for a token of under 32 characters. The cost is four small requests a second from each secured service.

Until `cluster finalize` a service still refuses it: `tools/known-issues/unfinalized-service-refuses-owner.py`.
