# What a revocation can reach

## The problem

A service judges tokens by its own copy, so that `stale=ok` answers while no node does. One that hears from nobody has the same memory as if the token had never been revoked. `access revoke` therefore has to know of every such service.

## Options

| Option | Why not, or what it costs |
|---|---|
| Name the services that have a connection (0.6.0) | A node's restart forgot them, and the command reported success while the token worked. A dead machine was named for up to two hours. I had argued then that a stored list would never shrink; a lease shrinks it. |
| Refuse named tokens after a few seconds of silence | It ends `stale=ok` in the outage that it is for. |
| List the services in the cluster map | Only the control leader could then renew a lease: a renewal by any other node can cross the leader's decision that it has lapsed. Services would refuse tokens in a long outage of that group, and could not start in one. |
| A lease from any node, which saves it first (chosen) | A service that is killed is named until its lease ends, an hour by default. An outage of all nodes for longer ends named tokens at the services. |

`access revoke` has always needed an answer from every member, so a list on any one disk is enough. The control group's nodes grant the leases, and each copies the others' lists when it starts or joins the group. So wiping or replacing them in turn loses none.

## Traps

- A closed connection is no goodbye, since a client closes those to a node that it has given up. The goodbye is a frame of its own, and counts after a rejected login: otherwise revoking a service's own token would name that service for an hour.
- A service whose lease has lapsed was not waited for. If its next beat got a lease before its next map came, it would accept the revoked token for a moment. So a new lease needs the node's own map.
- The lease is checked at each request, and by both clocks. A timer would come too late after a pause, and the monotonic clock stops while a machine is suspended.
- A node that once granted a lease may never hear the goodbye. So the goodbye stays listed, and any node's word that the service has left or has heard is enough.

## A lease for nodes

0.7.0 called it a bound that a node which is removed behind a cut accepts tokens for ever: it hears the same as when all others are down, and tokens must work then. The flaw is in "must". A service already stops after an hour without any node, and a node with no working group serves nothing but its services' stale lookups.

| Option | Verdict |
|---|---|
| Renew only with the control group's word | Named tokens would end in an outage of that group, while partitions serve. |
| Name a removed node for ever | No revocation would succeed again. |
| **Renew while any of the node's groups has a leader, or the control group answers** | Chosen. A node leaves the map only once it holds no group, so its last renewal comes before its removal. |

- The lease is saved with its wall time, so a restart does not renew it. The first version saved it only when that time had moved five minutes from zero, which the simulator's clock had not.
- A leader that is known just after a long pause is from before the pause, so ten beats must pass first.
- Closing a lapsed node's connections went through the code for revocations, which would have told clients to give up for good.
- The control leader has no wall clock. The map counts the minutes down in steps of five, so leaders that change often still get there.
- A service may ask for a lease of over an hour. A node that is out of touch grants only what ends within two hours of its own last renewal.
- An empty disk in the place of a silent node forgets that node's leases too, so it counts as a departure.

What is left: nodes that are removed with an accepted loss may still be a partition's majority, and renew each other. And a drained node that was not in the control group takes with it any lease that it alone granted, in the hour before, to a service that has since been cut off from all nodes.

## An accepted loss

[No system can keep a revocation](bounds/an-accepted-loss-undoes-revocations.md) that every remaining folder has missed.
