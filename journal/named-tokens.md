# Named tokens

## The problem

An engineer who tried 0.4.0 dropped a space with the token that `/metrics` needs, and found no line about it in any log. Every Java client held the
nodes' own key. Teams could not share a cluster, and nothing could be revoked without stopping it.

## How a Java client shows who it is

| Option | For | Against |
|---|---|---|
| A certificate for each client, with its role inside | TLS does the work | Each new client needs the authority's key, which should stay offline. It still needs a list of revocations, and HTTP needs tokens anyway. A detour through another node loses the certificate. |
| A second shared key for clients, and a token | Strangers fail the handshake | One more secret that everyone has and nobody can revoke. |
| **No key, and a token in the first frame** | One mechanism for HTTP and Java. What does not exist cannot pose as a node. | Strangers complete a handshake. They get 10 s and 2 KiB to show a token. |

Only the last was built. The trap was the detour: a node passes a client's connection on under its *own* key, which would have made every client an owner.
So any connection may begin with a token, which only ever lowers its rights, and the node in between sends its client's first.
A node's HTTP service uses the same means for deploys and drops, so that the control group's log names the real caller.

## Where tokens live

| Option | Against |
|---|---|
| Signed tokens, with no state | Revocation needs state all the same. |
| A file on each machine | Nobody can tell when a revocation has reached 600 machines. |
| A space of their own | Its outage would lock everyone out, and every node would need a mirror. |
| **The cluster map** | It cannot gain a field, and every client sees it. |

The map already reaches every node's disk, works without a majority, and has rules for an accepted loss. It holds only SHA-256 digests of 256 random bits, so
showing them is harmless, and Meridian's services judge tokens from their copy with no call on a lookup's path.

Many of 0.4.0's messages hold a whole map. A new case for each would have touched all their readers, and hiding the tokens in a string field would have misled every
later one. Instead the map is a `Grown` record: a row among the released fields says that more follow. A map that never had a token keeps its bytes.

## Unknown or revoked

A node that lacks a token cannot tell by itself whether it is behind or the token is gone. If clients retry, a revoked worker waits on for minutes. If they give up,
a new token fails at random. Tombstones would grow for ever. So a token's text carries its cluster and the map version that first had it: a node with an older map says
"not yet", and any other says "never". The jump in versions after an accepted loss makes lost tokens "never" too.

A restarted node would accept what was revoked while it was down, until its first news. It now judges nothing until it has had word, or has tried for ten beats.
Refusing for as long as it hears nothing was rejected: monitoring would go blind just when the majority is gone. Suspending all tokens after an accepted loss was
rejected for a like reason. Instead `access revoke` succeeds only once every member's disk has the revocation, so any survivor knows.

## No call without a need

An HTTP route cannot be declared without a `Need`. Requests to nodes and to the control group go through exhaustive switches. Requests to partitions are judged by their
first byte, since decoding a write on the loop's thread would cost every client. That table refuses what it lacks, and `NeedsTest` fails for it.

The check alone, in one thread's CPU time, over three rounds of a million calls on a busy machine:

| | 0.4.0 | Now |
|---|---|---|
| An HTTPS request's head | 358, 363, 299 ns; 1,040 bytes | 51, 50, 45 ns; no garbage |
| A write from a client with a token | No check | 5, 6, 6 ns; no garbage |

0.4.0 split each header with a regular expression. A connection now remembers its last good header. `bench verbs` ran with the owner's key and with a token, but
the machine's noise (a write took 5.8 and 2.6 ms with the key, and 4.8 ms with the token) hides any difference.

## What went wrong

- A rejected caller was told why and closed at once. The simulator lost that last frame, as a reset can, so the caller could not tell revoked from down. The close now waits half a second.
- Asking for the latest version was first allowed to monitors, which let them open an empty mirror. It needs `read` now.
- A jar of another's space was first "not found", which named only a hash. It is now forbidden, in words.

## Left out

Rights for single types would need the decoded request, and a take's give-back and a completion's outputs cross types. The log's lines are written by the control
group's leader before it proposes, and are not replicated: a line written at the commit would be lost whenever a successor commits the change.
