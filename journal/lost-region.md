# A lost region must cost only its own lookups

## Problem

At two billion edges [one slow region put all 51 services a minute behind](where-the-time-goes.md#the-fourth-run). An outside tester, a model, showed it with four services behind links of 8 Mbit/s, and counted the fetches by caller. There were four links.

1. Nothing bounded most fetches of foreign rows. `Cover` saw under a sixth of them. The rest were for starts and paths in the lost region, and for verdicts on its traffic.
2. Views waited for foreign rows that had changed, behind those fetches.
3. A service that was a second late counted as absent, so the others fetched its rows too.
4. A service that was further behind [threw its cache away](catching-up.md).

Our own guess had been that following the foreign rows was the cost. A build that never followed one collapsed in the same way.

## Options

| | Verdict |
|---|---|
| Bound what is followed | Collapsed, as above. |
| A bound for each caller, as `Cover` was | The next caller goes round it. Tables, isochrones and the profiles' copier already did. |
| A fixed number of bytes a second | Nobody knows the link, and the limit may as well be a thread or the lost region's nodes. |
| One line that refuses after 200 ms, or while a step is slow, and no verdicts (the outside trial) | Passed the script. But maps need verdicts, and it refuses tables and lengths without any fault, and everything on a cluster that is 50 ms away. |
| **Lines in the mirror, whose windows follow the delay** | Chosen. |

## The lines

Every miss of a foreign row passes a `FetchLine`. Its window of keys grows by half in a round trip of prompt replies, and halves in one of late replies. Late means twice the shortest round trip, plus the line's allowance. Pushes have no window, so they always come first, and a line with a smaller allowance gives way to one with a larger.

| Lane | For | Allowance | Refused with 429 |
|---|---|--:|---|
| `CATCHING_UP` | The mirror's own rows after a gap | 200 ms | Never |
| `INSISTING` | Foreign rows for writes | 50 ms | Never |
| `USUAL` | Rows of regions that are up | 50 ms | After 2 s, behind 40 others |
| `SPARE` | Rows of regions that are down or late | 20 ms | After 0.5 s, behind 40 others |

The window never falls below what the link is known to carry within the allowance, from 1 to 16 keys. A fixed floor of four let large rows delay a thin link, and was too low on a busy machine, where replies are late whatever is asked. While `CATCHING_UP` has use for the link, the others send nothing.

Readers of older views go first, so a lookup that has begun finishes, and new ones are refused at their first miss. While the link has room nothing waits, so nothing is refused.
The third link stays, and is harmless now: a late region's rows come through `SPARE`.

No view waits for a foreign row. The trial dropped one whose change had not been pushed. But a region's upper cells change in every run, and arrive outdated if a fetch takes longer than a run, so they would have come whole for every view. An outdated row now stays, and the next miss asks for a patch.

## Measured

All on five busy cores, so only the differences count.

| | 0.7.0 | Now |
|---|---|---|
| The script: four regions, one paused for 20 s | Three of four still behind 30 s later | The others answered every fresh lookup, at worst 1.1 s behind. All were fresh within 4 s. |
| A map of 1.5 million edges with positions, three regions, 8 Mbit/s | Collapsed before the pause. The paused one was fresh 73 s after it. | The others stayed within 0.5 s. The paused one was fresh after 1.5 to 10 s, in three runs. About a tenth of our probes between the other regions got 429. |
| Three nodes, two services a region, one region paused for 40 s, 6 Mbit/s | Not run | None of 1,948 probes of the other regions failed, and 252 checked answers were exact. Both were fresh after 7 s, with their links full. |

Without a fault, two regions took 2,000 updates and 2,500 lookups a second, for 15 s after a warm-up of 20. The build had the round's other changes too, and the JIT was still at work, so the cause of the difference is not known. It needs a longer run on quiet cores.

| Two runs each | 0.7.0 | Now |
|---|--:|--:|
| Both services' CPU, s | 16.6 and 18.9 | 20.8 and 22.1 |
| The node's CPU, s | 8.5 and 9.1 | 9.9 and 9.4 |
| Median freshness, ms | 15.2 and 17.4 | 18.2 and 19.2 |
| Median pair, ms | 0.62 and 0.67 | 0.69 and 0.70 |

On a map, foreign rows are fetched without any fault. The guess was that lengths of paths are the cause, and should come back with the errands. Counted by caller, they are a seventh. Snapping a start that lies in another region is most of the rest, so no errand was changed. A path's places are now fetched together.

## Verdicts

On a map a verdict rejects a row or measures it, so it is always made, in `INSISTING`, with all of a request's cells fetched together. At full size that is about 500 rows a second for each service (estimated).
Off a map the rows are saved before their verdicts anyway. While a line is crowded those are skipped, the reply says so, and the edges count as new in `GrowthBudget` until their run shows.
A region that is overloaded, or that alone takes 200 ms, no longer holds up or refuses everybody's traffic: the asker judges its rows.

Sharing the lost region's cells out among the other services would fetch each only once. It was not built, since it saves nothing in the first ten seconds, when no cell has been seen yet.

## Ready

`/ready` must fail on a service that lags, but not on all if all lag.

| | Verdict |
|---|---|
| Fail after 3 s of lag | An overload would remove every service. |
| Regional services compare runs with their twins | Chosen. They announce them ten times a second anyway, also in an outage. The one that is furthest ahead never fails. |
| Services of the whole map write heartbeats | An idle space would never rest. |
| **One that lags leaves a call, and one that keeps up removes it** | Chosen, from level 8. It counts only an answer that came since it fell behind, so two cannot both fail. One that cannot reach the cluster, or may not write, stays ready. It learns no sooner than its link answers: at a tenth of the link that it needed, it was still ready after 16 s, where a regional service failed after 3. |
