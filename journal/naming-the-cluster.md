# Every call names its cluster

Seven bugs had one cause. Only the hellos between nodes carried the cluster's id. To a client, a command or a node's own HTTP API,
a cluster was a list of ports, and a space was a number that starts at 1 in every cluster. Whoever had the port served the call.

**Invariant.** Nothing is served, learnt or deleted on another cluster's word.

| Where | What it does now |
|---|---|
| `Envelope` | Each call, ping and tunnel names the cluster. A caller that has no map yet names none, and can ask only the node itself. |
| A node (`Clients`) | Checks that once, and answers `Stranger` without reading the body. |
| A client (`Links`) | Takes a stranger for a node that is down, with nothing sent, and tries the next replica. A way round a cut link that ends at a stranger is no way. |
| A mirror | Refuses its last view while every member is given up and a stranger answers at a known address. |
| Cursors and ids (`Tokens`) | Hold the id, except [leases](bugs/repeated-lease-renamed-by-upgrade.md), which have a random part. Another cluster's is expired. Leases, watches and parked tasks' ids of earlier releases still count. Refusing those ids, which have no random part, was tried, and `BusyFixtureTest` rightly failed. |
| A local folder (`LocalFolder`) | Holds the id, which `up` takes from the processes that it started. Calls for the folder name it. |

## Choices

- **Each call, not each connection.** A greeting would save 8 bytes a call. But a client opens connections before it knows the id,
  and each would have to be checked again later. A field needs no state at either end.
- **No client moves to the new cluster by itself,** and nor does a Meridian service. From one client's side, a rebuilt cluster looks
  just like a stranger on one address while the real members are out of reach. Following it would bring back the first bug.
- **Being displaced is not final.** Two local clusters often take turns on port 7100. The first answer of the client's own cluster ends it.
- **A copied folder has the same id,** so a folder also stands for nothing while none of its own processes runs and another folder's has its ports.
  It [starts no node](bugs/failed-up-makes-copy-the-original.md) then either. Simply demanding one of its own processes was rejected: the manual has operators start a lone node by hand, with `--accept-data-loss`.
- **A folder of 0.3.0 has no id.** It stands for nothing until `up`, which an upgrade needs anyway.

## What it does not cover

A new client, or a node with an empty folder, that is given only addresses has no id to go by, and keeps to the first cluster that answers.
A number that a caller kept, such as `min_run`, names no cluster either, and nor does a parked task's id from an earlier release.

## Cost

8 bytes a call and one comparison, one more volatile read in `Mirror.latest`, and 12 characters in a cursor; none was measured.
The protocol changed. A service must now be restarted after a rebuild; before, it happened to recover if it saw the new cluster while that was empty.
