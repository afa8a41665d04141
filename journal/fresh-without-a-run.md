# Fresh without a run

## The problem

OSRM's clients send no `stale=ok`. On Utrecht's map, without traffic and on 32 connections, their routes cost two to three times a stale one, counting the node, and more than OSRM's own.
[The entry before](what-a-lookup-still-costs.md#fresh-lookups) had found why: the coordinator cannot know that no other partition has acknowledged a write, so each question for a fresh version began a run.
An empty run is a commit in every partition, a step of every mirror, and the end of all that lookups had kept for the last run.

## Options

| Option | Verdict |
|---|---|
| Believe the last reports | Wrong. A partition acknowledges a write before its wish for a run has arrived, and that message may be lost. |
| The mirror asks every partition | A new request, and a message to each partition from each service, where the coordinator's tree shares one round among all. |
| Ask only the first tier | A later tier takes writes too, and has timers. |
| Leases: a partition promises to take no write without telling | Every first write after a rest would wait for the coordinator, and safety would rest on clocks. |
| **The question that an await asks** | Kept. Leaders already answer it only once a majority has confirmed them, and their reports already say whether they want a run. The only new bytes are one flag in the request. |

`RollCall` has the state, and `InRuns.ask` the decisions. A reader's goal is the next run *or* an answer at rest to a question that is yet to be asked, whichever comes first.

- **A reader who comes during a run must not ask for the next.** Otherwise one write would start a chain that a steady flow of readers never lets end. Its wish becomes a demand only when some partition wants a run.
- **A question is never withdrawn.** The other reports would then count again, but nothing would wake the coordinator to count them. A write that comes meanwhile waits for one round trip.
- **A run from before a failover or a deploy never counts.** That costs one empty run each, and spares a proof for restores, accepted losses and changes of merge.
- A coordinator that gains tiers starts its numbers again in the same term, so the newest answer at rest is forgotten then. Without that, it would have answered later questions. This was found by reading.
- Only mirrors send the flag. Snapshots, scans and backups have not been examined for whether they need a version that is new.

## Measured

`tools/compare-osrm.py`, on Utrecht with one node, 32 connections and no traffic, on a crowded machine. These are µs of the service and the node together, in three turns. The routes themselves also got cheaper between the two builds, so compare each fresh row with its own stale one.

| | With steps | With geometry |
|---|---|---|
| Before: `stale=ok` | 647, 650, 692 | 235, 215, 204 |
| Fresh | 1,373, 1,149, 1,099 | 536, 463, 438 |
| After: `stale=ok` | 666, 558, 633 | 183, 172, 144 |
| Fresh | 816, 696, 760 | 249, 218, 234 |

So freshness added 50 to 150 µs, where it had added 230 to 730. A later comparison of the same routes, with `stale=ok` and then fresh, gave 542 and 552 µs with steps, 198 and 224 with geometry, and 155 and 205 with neither.
**The target of a tenth is met only by the dearest requests.** A question costs about the same however many share it, and the node's profile has no large part.

## Under traffic

Readers still hurry each run that has work. A variant let the space rest between two such runs for as long as the first had taken ("Try resting between the runs that mirrors hurry").
A thousand clients asked for 1,900 routes a second with geometry, on six reserved cores, and the variant was switched every 10 s. Each figure is from a window of 8 s; the first, while code was compiled, is left out.

| | µs of the service and the node | Median wait, ms |
|---|---|---|
| Before the traffic began: `stale=ok` | 360 | 1.0 |
| Fresh | 517, 522 | 4.0, 3.8 |
| 500 updates a second: `stale=ok` | 546, 489 | 1.2, 1.1 |
| Fresh | 624, 812, 628 | 26, 12, 12 |
| Fresh, with rests | 786, 650, 625 | 26, 12, 16 |

**The rest gained nothing there,** and is not kept. On a crowded machine it had saved about a tenth. It would also double the wait of a client that asks again as soon as it is answered.
At this rate the questions take a third of a core, since callers gather for only 1 ms. A longer gathering would trade that for delay, and was not tried.
