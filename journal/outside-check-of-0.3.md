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

Two parts of the check were wrong for this release, and were changed:

- `fill_heap` waited for `full`. Its writes of eight rows were saved in part, and so rightly ended as unknown for ever. It now goes on with single rows.
- `same-key` demanded an equal reply. Across an upgrade from 0.2.0 a lease's reply gains two fields, so there, and only there, it compares the fields of the first.

With `--release`, the workloads that need new features or the new Java client begin after the upgrade.
