# Nodes that all start alike

**Problem.** The first node needed `--create` once, and never again. A StatefulSet gives every pod the same arguments at every start. A script that gives pod 0 `--create` on an empty disk
starts a second, empty cluster on the day that its volume is lost.

## What no node can know

Empty nodes that reach only each other look the same on their first day and after a loss. So any rule by which they start a cluster unasked fails when enough disks are emptied.

| Design | Starts a second cluster when |
|---|---|
| The first pod creates if nobody answers | Its disk is emptied while the others are down. |
| A majority of three founders is empty | Two are emptied while the third is down. |
| All three founders are empty | They are emptied while pods 3 and 4 are down, as when one zone's local disks go. |
| All pods are empty | Never beside a living disk, but every pod's arguments must change with the cluster's size, which restarts them all. |
| A deadline in the arguments | The manifest is rendered again, or a clock is wrong. |
| **An operator's command, and all founders empty** | Somebody runs the command after all founders were emptied, and no other member reaches them. |

Only the last was built. It costs one command at installation. Whoever automates it to run again and again has the third row.

## The protocol

The founders are the `--join` addresses. Only the one that sorts first creates, so rival commands meet in one process. Nothing new is stored, and a node of 0.4.0 refuses the requests or closes the connection.

| Guard | Against | Scripted cases that fail without it |
|---|---|--:|
| Every founder must say that it knows of no cluster, and has the same list. | A founder that is down, or cut off | 6 |
| They are asked again 2 s later, and must not have restarted. | One that hears of a cluster after its answer | 1 |
| A node that a member has dialled objects until it restarts. | Survivors that are no founders | 2 |
| The request names the folder's boot id. | A late copy of it, after the disks were emptied | 1 |

A node also ignores a map that was on its way while it answered. No case shows that one yet.

The storms at first missed even a founder that asks nobody, because an emptied node hears from its peers within milliseconds. Now one fault empties a node and cuts it off together,
and 6 of 50 storms catch that bug. Without planted bugs, 3,000 storms passed.

One early storm failed with two leaders in a term. Two nodes had elected one while the third was down, and then both were emptied. That is outside the guarantees, so each seed now runs twice:
with one disk lost at a time under the full audit, and with majorities lost under the sole demand of one healthy cluster.
A group whose majority was emptied then still went on from its last disk without asking anybody. [Now it waits](emptied-disks.md).

## What running pods as processes found

Each restarted pod was missed for up to 30 s, since the JVM keeps a name's old address for that long. That is also when its replicas begin to be rebuilt.
The commands now keep an address for 1 s, and a stale one for an hour while lookups fail. The client library leaves its host's JVM alone.

| One run each, on a busy machine | Cached for 30 s | For 1 s |
|---|--:|--:|
| A crash, until ready again and checked | 20 s | 10 s |
| Rolling three pods | 94 s | 20 s |
| Rolling five | 161 s | 32 s |

SIGTERM ended a node in 0.5 to 0.8 s. No acknowledged write was lost or doubled.

Volumes are kept when the set shrinks. Deleting them by policy would spare a step, but `--replicas 0` would then destroy the cluster.

No Kubernetes or container engine was at hand. The manifest's four objects passed the schemas of the npm package `kubernetes-models` once.
