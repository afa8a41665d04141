# A removed node that is cut off goes on accepting tokens

A node and a Meridian service are cut off together. In one history the other nodes are down. In the other they remove that node, and later revoke a token. The two hear the same in both.
Tokens must go on working in the first history, and so work in the second. The node renews the service's lease for as long as the cut lasts.

A trial on real processes showed it: with a lease of 10 s, `access revoke` exited with 0, and the service still answered that token's `stale=ok` lookup 15 s later.

| Try at refuting it | Why it fails |
|---|---|
| Renew only with a majority's word | Named tokens would end in any outage of the control group that outlasts a lease. The node itself would still accept them. |
| After a removal, name the listed services until they have heard | A service that started behind the cut is on no list that is left. One that died with the node would be named for ever. |
| Name the removed node | Removing a dead node is how an operator lets `access revoke` succeed again. |

So the manual says to stop a node before removing it. Likewise a service that is cut off before `cluster finalize` never takes a lease, and the upgrade page says to stop it. That case comes from reading `TokenFeed`.
