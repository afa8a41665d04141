# The fault table, and the cures that failed and worked

## The problem

A half-dead node or link should stall freshness for 2 s at most. The table in `tools/audit/fault-table` measures that. We first ran 11 of its rows, chosen as the worst of earlier runs. [All rows](#all-rows) came later.

| Three of them | Freshness | |
|---|--:|---|
| `reboot-all-but-one` | 57 s | The operator acts only after 40 s. `--no-disk-restored` sufficed, and none of 204 answers was wrong. |
| `large-packets-service` | 0.2 s | It probably no longer bites, since partition 0 now holds doors and no leaves. |
| `rolling-restart` | 7.2 s | A second table was loading on the same six cores. Alone, on the build below, it was 0.8 s. |

Two rows missed the goal, and one hid trouble.

- **One link loses large packets: 2.1 s.** The link is given up after about a second. Where the rest goes was not traced.
- **A node can send none: 3.3 s.** Its links fail one after another, each only when it is next given a large frame. The third failed 2.3 s after the first.
- **A loss of 5%** cost acknowledgements their limit in 11 seconds, under a fault of 14. Status names the links, but the node keeps its leads.

## What was tried

The commit "Try judging a node slow by two lossy links, and seeking detours at once" has both attempts, and the next undoes them. They were measured together, once or twice each.

| Row | Before | With both | |
|---|--:|--:|---|
| `large-packets-link` | 2.1 s | 2.1 s | The wait for the first knock is not the cause. |
| `large-packets-node` | 3.3 s | 1.0 s | The verdict came after the stall, so this is probably the order in which links failed. |
| `loss-one` | 1.0 s | 1.4 and 1.2 s | No verdict came in either run. |
| `loss-one-heavy` | 1.5 s | 1.2 s | |
| `cut-islands` | 1.5 s | 1.2 s | |
| `loss-all` | | 1.1 s | Two nodes were called slow, though all were alike. |
| `zone-cut`, `overload-30x` | | 0.7 and 0.5 s | No false verdict came. |

The verdict passed a simulated test in which the node's own frames paused. On real links, status quoted a partner's count of pauses, and the node's own counts gave no verdict. So a cure probably has to tell the node what its partners see.

## What worked

| Cause | How we knew | Cure |
|---|---|---|
| A follower that was only cut from its leader held all posts for that partition, for an election that could not succeed. | A narrow link and a plain cut both stalled for about 1.2 s after the link was given up. We first blamed the search for a detour and the slowing of claims, and hastening both gained nothing. | It holds none once the leader answers by a detour. In the simulator a cut had added 1.58 s to a run, and now adds under 0.8. |
| A node's narrow links failed in turn. | Its log had them 0.9 s apart. | When one link pauses, the node sends 12 KiB on each of the others, at most every 2 s. |
| A loss of 5% seldom pauses a busy connection, since TCP mends it within a round trip. | This is inferred from the failed attempt above. | Beats are sparse, so a lost one comes a whole beat late. Each such beat of the last 10 s adds 6 ms to its link's figure, unless this node was itself held up. |
| `can-stop` agreed 4 s after a partner's start, so leads went to cold nodes. | The peaks of `rolling-restart` came at the later stops. | It waits until that partner has its own leads back. |

The figure for loss is graded, where the failed attempt had a threshold, so `loss-all` gave no verdict. `loss-one` gave one after 6 and 7 s, and `overload-30x` none.

These are the longest stalls of freshness, in seconds, with one figure for each run.

| Row | Before | With trials of links, late beats, and earlier detours and claims | Also without held posts, and with the new `can-stop` |
|---|--:|--:|--:|
| `kill-leader` | 0.7 |  | 0.6 |
| `deaf` | 0.7 |  | 1.2 |
| `mute` | 0.8 |  | 2.0 |
| `cut-two-zones` | 1.6 | 1.6 | 0.6 |
| `cut-all-but-one` | 1.5 | 1.4 | 1.5 |
| `cut-islands` | 1.4 | 1.3 | 1.4 |
| `loss-one` | 1.0 | 0.9, 0.5 |  |
| `loss-one-heavy` | 2.4 | 1.4 | 2.9 |
| `loss-all` | 0.9 | 1.1 |  |
| `large-packets-node` | 2.2 | 1.8, 1.2 | 1.5 |
| `large-packets-link` | 1.9 | 2.2, 2.1 | 0.5, 1.1 |
| `hung-beside-cut` | 2.2 | 2.4 |  |
| `rolling-restart` | 2.9 |  | 0.9 |
| `overload-30x` | 10.6 | 2.6 |  |

`deaf` and `mute` came just after the heavy loss in the last column, and a node whose beats were late earns up to 1.6 s of patience for a minute. `zone-cut` likewise took 1.8 s after `flap`.
On a fresh cluster of the last build, the three took 0.7, 0.9 and 0.5 s. There `grow-and-drain` took 0.4 s, and `clean-reboot-beside-dead` 4.2 s while other work overloaded the cores.

**A loss of 25% still misses the goal** in two runs of three. The verdict takes over 2 s, and the handover must cross the same links.

## All rows

Each ran once at 6bbaedf5, before those cures, on eight cores that were shared with builds and simulations. No checked answer was wrong; the last three rows check none.

| Row | Freshness | Acknowledgements | Failed rows |
|---|--:|--:|--:|
| `calm` | 0.4 | 0.1 | 0 |
| `kill-leader` | 0.7 | 0.4 | 0 |
| `kill-follower` | 0.5 | 0.1 | 0 |
| `stop-leader` | 0.4 | 0.3 | 0 |
| `stop-follower` | 0.4 | 0.1 | 0 |
| `flap` | 1.3 | 1.1 | 0 |
| `zone-cut` | 1.8 | 1.7 | 0 |
| `zone-reboot` | 1.8 | 1.7 | 0 |
| `zone-lost` | 1.0 | 0.3 | 0 |
| `two-lost` | 13.1 | 11.2 | 0 |
| `crash-beside-dead` | 49.3 | 48.9 | 9,000 |
| `clean-reboot-beside-dead` | 2.1 | 2.0 | 0 |
| `reboot-all-but-one` | 46.4 | 43.6 | 9,000 |
| `small-heap` | 0.8 | 0.3 | 0 |
| `sync-hangs-leader` | 0.4 | 0.2 | 0 |
| `sync-hangs-follower` | 0.3 | 0.2 | 0 |
| `disk-hangs-leader` | 0.3 | 0.1 | 0 |
| `disk-hangs-follower` | 0.3 | 0.1 | 0 |
| `disk-hangs-long-leader` | 0.5 | 0.2 | 0 |
| `disk-hangs-long-follower` | 0.4 | 0.1 | 0 |
| `disk-slow-leader` | 0.3 | 0.1 | 0 |
| `disk-slow-follower` | 0.2 | 0.1 | 0 |
| `disk-stutters-leader` | 0.2 | 0.1 | 0 |
| `disk-stutters-follower` | 0.2 | 0.1 | 0 |
| `disk-errors-leader` | 0.9 | 0.1 | 0 |
| `disk-errors-follower` | 0.5 | 0.2 | 0 |
| `disk-full-leader` | 0.7 | 0.4 | 0 |
| `disk-full-follower` | 0.7 | 0.5 | 0 |
| `disk-low-leader` | 0.7 | 0.3 | 0 |
| `disk-low-follower` | 0.5 | 0.3 | 0 |
| `disk-stays-full` | 0.8 | 0.2 | 0 |
| `disk-full-then-killed` | 0.9 | 0.3 | 0 |
| `hung-then-dead` | 0.5 | 0.2 | 0 |
| `deaf` | 0.7 | 0.5 | 0 |
| `mute` | 0.8 | 0.7 | 0 |
| `cut-two-zones` | 1.6 | 0.1 | 0 |
| `cut-all-but-one` | 1.5 | 1.0 | 0 |
| `cut-service` | 0.7 | 0.7 | 0 |
| `cut-islands` | 1.4 | 0.1 | 0 |
| `loss-one` | 1.0 | 0.3 | 0 |
| `loss-one-heavy` | 2.4 | 1.3 | 0 |
| `loss-all` | 0.9 | 0.3 | 0 |
| `large-packets-node` | 2.2 | 2.1 | 0 |
| `large-packets-link` | 1.9 | 0.1 | 0 |
| `large-packets-service` | 0.2 | 0.1 | 0 |
| `hung-beside-cut` | 2.2 | 2.1 | 0 |
| `service-restart` | 9.0 | 8.5 | 9,570 |
| `rolling-restart` | 2.9 | 1.7 | 0 |
| `grow-and-drain` | 0.8 | 0.3 | 0 |
| `release` | 1.6 | 0.5 | 0 |
| `release-and-kill` | 1.1 | 0.3 | 0 |
| `release-and-cut` | 1.9 | 0.6 | 0 |
| `release-and-two-lost` | 36.7 | 36.0 | 8,310 |
| `release-and-stop` | 2.9 | 1.9 | 0 |
| `overload-5x` | 4.8 | 2.9 | 7,380 |
| `overload-30x` | 10.6 | 9.2 | 32,250 |
| `dump` | 0.7 | 0.3 | 0 |
