# Pushing changes to mirrors

## Problem

To go from one run to the next, a mirror learned of the version, pinned it, asked each partition about each of eight tables which
keys had changed, and then fetched their patches. With many services on many machines that took 80 to 350 ms
([meridian-on-many-machines.md](meridian-on-many-machines.md)), and none of it could begin until the run was announced.

## What was built

Each mirror keeps one call open at each partition's leader, which pushes what every version changed as it closes. The mirror makes
the new rows as the pushes arrive, on several threads, and only swaps them in when the version is announced.

The hard part is a key that is fetched while the pushes go on: it is right at run 7, and the leader has already sent 8 and 9 without it.
Only the last option was built.

| Option | Why not |
|---|---|
| Send every patch to every mirror | Sixteen services would each pay for all changes. |
| Number the amendments to the set of keys, and trust a push only for keys that it knew | Each new key needs a second fetch, or three with tiers, and the set becomes part of the proof. |
| Fetch through the subscription, which adds the key atomically | A miss must work at any replica, with the leader dead. |
| **Name every changed key; send rows only for those held** | Chosen. A name is about 3 bytes and a patch hundreds. The set is only a hint, so it may be late, lost or coarse. |

A leader sends only single steps. If it merged steps for a slow mirror, each partition would land on another version, and the mirror
might never find one that all share. So a leader says "skipped" and pins the version before the gap, and the mirror reads the gap in the old
way, to one version of its choice. The same path covers a leader that the mirror cannot reach, and the node queues nothing.

Subscriptions go to leaders, not followers, because a follower hears of a commit later, and a deposed leader already redirects its calls.
A node holds each push for up to 3 ms, or until all its partitions have one for that connection.

## Figures

Three nodes and two whole-map services, each on a virtual machine of 4 cores, with TLS; 10 million edges;
`meridian bench --rate 40000 --lookups 100 --seconds 40`. Before is the parent of de9d960 and after is 8f62191, in turn on the same machines.
"Shown" is from when a third machine heard of a run until it had a lookup's reply at that run, so it includes a round trip of about 3 ms.

| Three runs each | Before | After |
|---|--:|--:|
| shown, median, ms | 36, 38, 42 | 14, 15, 15 |
| shown, p90 | 49, 54, 58 | 24, 33, 25 |
| shown, p99 | 67, 72, 87 | 44, 76, 44 |
| freshness, median | 285, 289, 311 | 227, 237, 242 |
| freshness, p99 | 447, 524, 473 | 416, 342, 381 |
| cores, both services | 3.7, 4.0, 3.7 | 1.3, 2.0, 1.4 |
| cores, all nodes | 4.7, 4.8, 4.6 | 4.5, 4.7, 4.4 |

The aim was 20 ms. The median meets it and the tail does not. In these runs a partition left a run just before it was announced,
so no rows could be made ahead; tiers were not measured. The services' saving was not profiled.

## What did not hold

- **Packets did not fall.** A service sent and received about 2,100 a second before and after. With three nodes the old calls
  already shared packets. The gain that the linger may give on many machines was not measured by itself.
- **Dropping rows in floods** was removed without a trial at the rates that called for it, which were hundreds of thousands of updates a second.
  It shortened a step that no longer exists in that form: a mirror that falls behind now folds several versions and decodes each row once,
  and [a regional service](regional-services.md) does not follow what it does not hold.
- An open call makes a client ping an idle node five times a second, so an idle mirror now pings every node that leads one of its partitions.
