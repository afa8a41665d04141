# The fault table, and two cures that failed

## The problem

A half-dead node or link should stall freshness for 2 s at most. The table in `tools/audit/fault-table` measures that. We ran 11 of its rows, chosen as the worst of earlier runs, and [the manual](../docs/performance.md#faults-on-one-machine) has eight.

| The other three | Freshness | |
|---|--:|---|
| `reboot-all-but-one` | 57 s | The operator acts only after 40 s. `--no-disk-restored` sufficed, and none of 204 answers was wrong. |
| `large-packets-service` | 0.2 s | It probably no longer bites, since partition 0 now holds doors and no leaves. |
| `rolling-restart` | 7.2 s | A second table was loading on the same six cores. Alone, on the build below, it was 0.8 s. |

Two rows miss the goal, and one hides trouble.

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
