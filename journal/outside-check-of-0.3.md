# The outside check of 0.3.0

**The last check was not clean.** On 044964d3, the last change to the product, it found no wrong answer and no lost or doubled tuple. But
`rush-rate` broke at 40,000 updates a second in both places, and one service logged an internal error; see [the last runs](#the-last-runs).

## The problem

[The check of 0.2.0](outside-check.md) found no wrong answer, and yet that release had over twenty. Nearly all arose where two features
meet: takes in runs, a watch of a row that another partition writes, a restore beside a reader, a release beside a feed, a
departed node beside a new one. The check ran each feature by itself. 0.3.0 also added tiers, regions and an order at each key.

## What was added

The promises were [listed afresh](../tools/audit/promises.md) from the manual, without reading the code behind them.

| Added | How it is judged |
|---|---|
| Map releases under traffic, a third of them killed | Both maps are replayed with all the traffic. A run's answers must all fit one map, and the map may change once in each release. Live weights are odd and loaded ones even, so that it is plain which must be carried over. |
| Regional services, batches of lookups, `open` | By the same Dijkstra as before. Requests go to any service. |
| Tiers | Meridian has them on five nodes. A program of three tiers is also scanned and queried, and each result must be the end of one run. |
| Takes and leases in runs | A paused rule holds a run open while takers hang up, so no race decides the outcome. |
| Order at a key; watches of remote rows | One writer at each key, so the order is known. Each task counts a gauge on another partition upward. |
| A restore while it is read | Every count must be all the rows, or an error. |
| Six faults | A partial cut, a slow node, paused and cut-off services, and drained and removed machines that return. |

Four parts of the check were wrong, and were changed:

- `fill_heap` waited for `full`. Its writes of eight rows were saved in part, and so rightly ended as unknown for ever. It now goes on with single rows.
- `same-key` demanded an equal reply. Across an upgrade from 0.2.0 a lease's reply gains two fields, so there, and only there, it compares the fields of the first.
- `pipelined` demanded a chain at every key. A full disk had refused all of two keys' first writes. A missing chain now counts as a total of 0, which must add up as before.
- After `new_release` the next fault began before one service listened, which broke `stale-ok`. It now waits for the services.

With `--release`, the workloads that need new features or the new Java client begin after the upgrade.

## What it found

No run found a wrong answer, or a lost or doubled tuple.

| Fault | State |
|---|---|
| Without a majority, 3 of 55 `stale=ok` lookups with a path hung at regional services, though both were up. A vertex that an added edge had raised into the top had its id fetched. | Fixed |
| While a deploy held a space, `paused_rules` listed the hold, and resuming it got 404. | Fixed |
| In a partial cut runs go on, but a node's HTTP API cannot reach a leader on the far side. Keyed reads there fail for the whole cut, scans work only at the node that reaches all, and the 503 wrongly advises a restart. | [Fixed since](round-a-cut-link.md#clients). It broke `partial-cut` in 5 of 9 cuts, and the verdict was left as it is. |
| A deploy or a rollback gets 400 if the space changes while it is checked, as by a pause. The request was right and a repeat works, so it should get 503. | Fixed since: it is checked again. It broke `errors`, three times in these runs. |

## The first runs

A verdict is *untested* if the run had no fault for it. The small machines were virtual, with 8 cores, and ran `--rate 100`. The whole
check overloads one, so the faults were dealt among them.

| Commit | Run | Kept | Broken | Untested |
|---|---|--:|---|--:|
| 57e51c89 | `audit/run`, all 27 faults, on a busy machine of 32 cores | 61 | `errors`, `partial-cut` | 0 |
| 57e51c89 | Separate machines at `--rate 40000`, below | 52 | `rush-rate`, `stale-ok` | 0 |
| 57e51c89 | Small: power cuts, stalled, full and damaged disks, reboots, lost majorities | 56, once `pipelined` was mended | | 6 |
| 57e51c89 | Small: nodes added, drained, removed, returning and slow; a partial cut | 58 | | 4 |
| 57e51c89 | Small: a full heap, cuts, restarts, paused services | 54 | `errors` | 8 |
| 57e51c89 | Small: `--release` with 0.2.0, then its old disks and six more faults | 56, and 57 when run again with the wait for services | at first `stale-ok` | 5 |
| 4e6057bb | After one more fix: five faults and 18 upgrades, on the machine of 32 cores. The rest was not repeated. | 58 | | 4 |
| 4e182cfb | Separate machines at `--rate 40000`, with regional services for the rush | 51 | `errors`, `rush-rate`, `stale-ok` | 0 |

In that last run the host took half of one service machine's processor time, and under half of the lookups were carried. All 21.6 million rows were right.

**Separate machines, on 57e51c89.** Five nodes had 6 cores each; two machines of services and one of clients had 8, with TLS through tunnels.
The graph had 10 million edges. In 572 s there were 14 faults: power losses of one node, of two, of all and of a service machine, a slow
link, a one-way cut, two pauses of a node and one of services, a wipe, an old disk, four nodes killed, a drain and a removal, each with a return.
All 24.2 million updates were replayed, 14,246 of 27.5 million lookups were compared with Dijkstra, and a small map was released 23 times.

- `rush-rate`: 114 of the 300 seconds between faults were short. The updates kept their rate but for some seconds after a fault. For about two
  minutes up to half of the lookups were over 1 s late. Each service machine ran four services, and was 70 to 85% busy before any fault. The cause was not traced.
- `stale-ok`: one service refused 278 lookups with 429, within 1.5 s of the outage's 12.

**Old data, on 57e51c89.** 0.1.0 and 0.2.0 each wrote a bank with a waiting transfer, a graph with traffic and origins, and backups
of both. The folders and the restored backups gave the same 60 routes, traffic, origins and tuples, and the transfer then fired. Each release's six examples deployed.
The 25 scripts that had shown 0.2.0's faults all passed, and so did its 37 cases of maps.

## The second round

The promises were listed once more, after the fixes above and the work on speed.

| Added | How it is judged |
|---|---|
| `silent-taker` | A Java client is stopped while its take waits. The tuple must go to another, and the next one to it when it wakes. |
| `detour` | In a partial cut each node, and each service, gets one try at a call that needs every partition. |
| `gathered`, `fired-count` | Stages gather what the lower ones sent, which must all be there at once. The count of tasks must be exact after all the faults. |
| `five-replicas` | That space grows to five under load, loses two nodes, and keeps five through the later faults. |
| Doors; releases without a file; a move to tiers | By the same Dijkstra. With `--release`, 0.2.0 has loaded the space that moves. |

**The driver was part of the shortfall.** With machines of their own for the rush's services, its lookups were whole, but its updates stayed
3 s late for 110 s after one fault, though each was acknowledged in 0.1 s. The first guess was cold nodes. The record showed 200 ms between a
reply and the feed's next request, against 1 ms before. The driver's threads shared a lock on their file, and one on the event that stops all workloads.
With both gone, and the other workloads at a lower priority, the feeds catch up within seconds. The three changes were not tried singly.
The last jobs are now done by all six workers, since one alone came near the limit of 240 s.

**Changed tests were read a second time.** Of the four changes above, `same-key` had let a field vanish if it had been null, and no longer does.
`ScriptedFaultsTest` had become blind to finished work that was lost and done again, and now pauses its rules before the restart. No other
change to a fault test or to the simulator, from 75eae042 on, was weaker.

## The last runs

*One machine* has 32 cores. The *separate machines* were virtual: six of 8 cores for five nodes and a spare, two of 6 for the rush's services,
two of 3 for the other services and one of 8 for the clients, with TLS through tunnels. The rehearsal's nodes had 6 cores.

| Commit | Run | Kept | Broken | Untested |
|---|---|--:|---|--:|
| ee15a9cb | Rehearsal: separate machines at 40,000, 11 faults | 59 | `rush-rate`, by the driver; `gathered`, whose program counted its trigger twice | 0 |
| ee15a9cb to 3e9621ef | Four short rehearsals on one overloaded machine | 59 to 67 | That `gathered` twice; `rush-rate` once; `partial-cut` once, as runs took 3 to 5 s and outlasted the scans' patience | 0 to 6 |
| Before 6dfc2235 | One machine, `--power --rate 200`, all 35 faults | 68 | | 0 |
| 3e9621ef | One machine, `--rate 40000`, 28 faults | 66 | `rush-rate`: 9 of 43 | 0 |
| 3e9621ef | Separate machines, with 108 s in which no node ran | 60 | `rush-rate`: 14 of 256 | 0 |
| 2918e114 | Separate machines, ended after 9 faults for the next commit | 58 | | 3 |
| 2918e114 | `--release` with 0.2.0 at `--rate 100`, and six more faults | 61 | | 6 |
| **044964d3** | One machine, `--rate 40000`, 28 faults | 66 | `rush-rate`: 21 of 43 | 0 |
| **044964d3** | Separate machines, 14 faults | 60 | `rush-rate`: 22 of 309 | 0 |
| **044964d3** | `--release`, as above | 60 | `recovery` | 6 |

On separate machines there were power losses of two nodes with a service and of all nodes, a partial cut, a node cut off, a slow and lossy link,
pauses of a node and of services, a wipe, an old disk, four nodes killed, a node added, one drained that returned, one removed, and a growth to five replicas.
An HTTP take whose machine was cut off also left its tuple alone.

| On 044964d3 | Updates replayed | Lookups answered | Of them compared with Dijkstra | Map releases |
|---|--:|--:|--:|--:|
| One machine | 34.3 million | 47.0 million | 23,267 | 30 |
| Separate machines | 24.3 million | 28.6 million | 14,823 | 27 |

**Open: `rush-rate`.** It allows 5% of the seconds between faults to be short. Neither it nor the faults' timing was changed to pass.

| Short seconds on 044964d3 | Why |
|---|---|
| One machine: the first 21 | The whole load begins at once on cold JVMs, which share the cores. Faults then follow each other so closely that only 43 seconds count. |
| Separate: the first 4 | Likewise. |
| 6 after a paused service | It works off the lookups that the driver makes up for. |
| 4 after a restarted service | On 3e9621ef it answered 2,500 to 5,600 of its 25,000 a second for its first 6 s, and refused some. It had started while a partition lacked its majority; whether that spoiled its warm-up was not traced. |
| 8 after the power loss of all | The updates were still late when the cluster was healthy. Not traced further. |

**Open: an internal error.** Just after the upgrade from 0.2.0, a regional service logged one `NullPointerException` from `Regions.begin`, where
`index.far()` was null. That was before it listened, so in its own warm-up, and no client got a 500. The cause was not traced. It came in one of three such runs.

**Old data, on 044964d3.** The folders and backups of 0.1.0 (9b19612) and 0.2.0 (a0f504c) again gave the same routes, traffic, origins and tuples. Both
graphs then moved to tiers without their files, with the same routes; the edge that traffic had added became part of the map. Each release's six examples and
its model's snippets deployed, and its tutorial and its pages on the client, HTTP and commands printed what they show.
The 25 scripts of 0.2.0's faults and its 37 cases of maps passed on 3e9621ef, 2918e114 and 044964d3.

## Not covered

Loads in parts, releases that change the roads, and maps from OpenStreetMap were not run under faults. The rush has neither tiers nor doors, so those were checked
only at a low rate. Full heaps and stalled or full disks were last run before 6dfc2235.
