# The last check of 0.4.0

**It is not clean, and not whole.** It found a loss and a hang that were mended, and three bugs that stay open. Its parts ran side by side on one machine of 32 cores, at a load of 80 to 170.
That was a mistake: the simulator got too little of the machine, and the outside check's limits in seconds mean little.

Most parts ran on 32c9e81b. Two small fixes followed, a16d4dfb and a167a9ad, which is the last change to the product.

| Part | On | Result |
|---|---|---|
| The 182 scripts of 0.3.0's bugs | 32c9e81b | 178 hold. `page-expires-in-restart` is open, and `known-H3` is [replaced](bugs/known-H3.md). `known-C5` ran out of time on starved nodes, and `drain-cancel` could not tell; each held in one more run, on the final code. |
| The 25 scripts of 0.2.0's faults, and its cases of maps | 32c9e81b | All hold. |
| Folders, backups and Meridian spaces of 0.1.0, 0.2.0 and 0.3.0 | 32c9e81b | All open whole: 20,912 tuples from folders, 14,099 from backups, 29 programs, 9 client programs, and 6,075 routes equal to Dijkstra's. |
| The README's two commands, from a fresh clone | 5b539410 | Both pass. The demo's 910 checked answers were exact; on the busy machine, some of its updates got 429. |
| The main job | 32c9e81b, and briefly the final code | Passes six of six, [slower than 0.3.0](the-cost-of-correctness.md#the-release). |

## The simulator

The aim was 100,000 new seeds on the final code. **22,000 ran on it,** and 24,000 just before. Batches that were cut short are not counted.

| Seeds from | On | Ran | Failed |
|---|---|--:|---|
| 41,000,000 and 42,000,000 | Builds before the last fixes | 36,500 | One: [a restore was refused](bugs/restore-as-fifth-node-leaves.md). Mended. |
| 70,000,000 | 32c9e81b | 24,000 | Five [lost a field](bugs/repeated-take-drops-field.md) and two [hung](bugs/lost-report-stops-versions.md); all seven pass since the two fixes. Two [gave up early](bugs/patient-completion-gives-up.md): open. |
| 71,000,000 | The final code | 22,000 | One: [a removal hung](bugs/removal-beside-doubted-follower.md). Open. |

The loss came from a fix that had passed its own tests, the seeds that `./test` runs, and an outside tester. A campaign belongs after each fix to takes or deploys.

## The outside check

Both ran on a16d4dfb. Neither saw a lost or doubled tuple, or a wrong answer.

| Run | Kept | Broken |
|---|---|---|
| `--power`: 38 faults, 779,204 calls | 67 of 73; one untested | `errors`, `progress`, `partial-cut`, `monitoring`, `rush-rate` |
| `--release` from 0.3.0, with only three more faults. A run with all of them was stopped, to free the machine. | 58 of 70; nine untested | `progress`, `monitoring`, `rush-rate` |

- **`errors`** is a bug, and open. While a node was full, Meridian refused an origin with 413, where a fault should give 429 or 503. It has no test but the audit's `fill`.
- **`progress`.** In each run, one scan of a space in runs and one map release took over 240 s, through several faults in a row. The scan's runs advanced all the while. The releases were not traced.
- **`partial-cut`** missed only the scans of the client that had given up.
- **`monitoring`** saw nodes that did not answer their own HTTP service in time, and **`rush-rate`** about 20 short seconds between faults. The load may explain both; that was not shown.

A third run, `--faults kill_one,cut_pairs --minutes 3`, had the final code and a less busy machine. It kept 58 of 69, with nine untested. `progress` held, and so did four releases.
`rush-rate` broke again, and so did `partial-cut`: no scan of that space in runs succeeded during one cut of 15 s. That is untraced, and may be a bug.
