# What to measure for alerts

**Problem.** In a trial of 0.4.0, a rule was paused and no worker served a queue. None of six home-made alerts fired, and status said healthy.
The metrics had no delays, no ages of tuples, no pauses, and no figure for how close a space was to its quota.

## How the figures reach /metrics

`Stats` and `NodeStatus` are frozen formats, so new fields meant new requests, with rights and a fallback for 0.4.0. But a node reports only its own leaders.
So `Readings` goes from the core to the HTTP server inside the process, and works at either level. The price is that the dashboard and the commands do not show these figures.

## The oldest tuple

A bag's rows are numbered as they arrive, and marks already date the numbers. But its tree is ordered by key, so the lowest number can lie anywhere.

| Option | Verdict |
|---|---|
| A second tree by arrival | It doubles each tuple's writes, and is a format. |
| The least number in each branch, kept up at each change | Every take pays, scraped or not. |
| The same, cached lazily in frozen branches | A low branch covers some 600 hashed rows, so a turnover of 1% spoils nearly all. |
| Remember the oldest, and search only when it has gone | A draining queue is searched each time anyway, and a tuple that comes back is missed. |
| **Walk the leader's frozen state on another thread, and rest 50 times as long** | The leader pays one volatile write for each entry. |

Only the last was built. Five million rows under random keys took 248 to 262 ms of CPU in four walks on a busy machine, or 50 ns a row. We had guessed about 10, and suspect cache misses.
So a node with that many gives a new figure every 13 s.

Merged tuples that a rule is sure to consume have no dates, and dating them would cost Meridian's hot path a write. `oldest_wait_seconds` and `run_wait_seconds` cover those.

## Which delays

A tiny task takes about a microsecond, and two readings of the clock with a count took 84 to 85 ns. So tasks are not timed. Log entries, runs and HTTP requests are, and each of those costs many microseconds.
The effect on throughput was not measured, since it is far below the machine's noise. Java clients' calls have no histogram.

## A real Prometheus

Prometheus 2.42 scraped three nodes and a service over TLS with a monitor token. Only the addresses in the shipped files were changed.

| Fault | Alert | Fired after, s |
|---|---|--:|
| 160 s of calm writes | none | |
| A rule is paused in a space that works in runs | `RunStalled`, `RulePaused`, `TuplesOld` | 70, 611, 672 |
| A task throws | `TasksParked` | 86 |
| A certificate of 20 days is put in place | Both `CertificateEndsSoon` | 75, 78 |
| A space is filled to 84% | `SpaceNearlyFull` | 127 |
| One node's disk is filled | `NodeSick`, `DiskNearlyFull` | 132 |
| The feed stops, on speeds that were 10 minutes old | `FeedLate`, `FeedStale` | 363, 378 |
| All is mended | none is left | 25 |
| Two nodes are killed | `NoLeader`, `NodeDown`, and `NodeSick` for the third | 79, 140, 155 |

**What the first run found.** `NoLeader` paged when the one disk filled, though every partition served. The rule asked whether any replica lacked a leader, and an unfit node knows of none.
Its unit test had passed, on series invented from the same wrong belief. The rule now also counts the groups that are led.

The other alerts have fired only in `promtool`'s tests. `RolesTest` holds every rule's metrics and labels to a real node's and a real service's scrape, except `bad_link`, which a lone node cannot have.
