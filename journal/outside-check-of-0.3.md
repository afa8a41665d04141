# The outside check of 0.3.0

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

## The runs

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

## Not covered

Five replicas, loads in parts, releases that change the roads, and maps from OpenStreetMap were not run under faults. The partial cut was made only
on one machine. No run had a quiet machine of 16 cores, so none on one machine had the main job's rate.
