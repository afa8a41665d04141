# Simulating the places where two features meet

## The problem

100,000 seeds passed on 0.2.0, yet 26 faults were then found from outside, most with no crash at all. The seeds had every
*fault* in combination, but not every *feature*, and some results were recorded and never judged. A take that found a tuple
was checked only for doubling. No merge could throw. No seed outlasted an idempotency key. The mirror had a thread and a
clock of its own, and machines were always told their ids.

## What was chosen

| Question | Options | Choice |
|---|---|---|
| How to judge features | A workload for each, with its own invariant; or all in the random workload, judged by the serial replay | The second. A workload for each is how they had been kept apart. The replay now also parks failed merges and lists what each watch must see. |
| How to outwait an 11-minute window | Shorten it; jump all clocks; or let the time pass | Let it pass. A shorter window tests other constants than those shipped, and a jump is itself a fault that expires every call. A storm of 20 minutes takes about 1.4 s of a core, so 0.8% of seeds get one. |
| How to run the mirror | Hand it a thread and a clock; or drive it by futures on its client's loop | Futures, which also removed its thread. The loop's timers cannot be cancelled and would keep each view for a whole wait, so `Deadlines` keeps one timer for all waiters. |
| What a view must equal | A client's scan; or the replicas, read directly as the view appears | The replicas. The truth is kept, so old views are checked after the cluster has dropped their versions. |
| Records that gain a field | In the random programs; or in a second space under the same storm | A second space. The replay compares bytes, and would need its own model of which fields a writer keeps. So this feature meets takes, rollbacks and faults, but not the others. |

Chance alone seldom writes a row and takes it straight away, so one client does just that. `tally` gained a row to take
whose inputs are written on other partitions. That found the stale take in more seeds than the random programs did.

## What it finds in 0.2.0

The new simulator on commit a0f504c, with the mirror made runnable and its 30 s cut-off kept. Of seeds 1 to 2,000, 550 fail,
in 25 s on 6 threads. A seed that throws reports only that fault, so the counts are lower bounds.

| Fault | Seeds | First |
|---|--:|--:|
| A mirror's wait ends early | 256 | 12 |
| A take in runs misses an acknowledged write: in `tally` | 137 | 4 |
| The same, in random programs | 51 | 122 |
| A run is announced with too many parked tasks; with too few | 41; 13 | 33; 48 |
| Discarding all parked tasks leaves some | 36 | 112 |
| A new machine gets a departed one's id | 19 | 46 |
| A watch misses a row that another partition's task wrote | 12 | 33 |
| A keyed take's repeat takes a second tuple | 12 | 119 |

With `--focus long`, 133 of seeds 1 to 150 fail: 96 repeats take a second tuple (first at seed 1), 10 leases are refused though
completed in time (seed 7), and in 8 a repeat throws `ClassCastException` on half-swept steps (seed 21).

The checkers of backup, restore, drop, added fields and work around a cut were written after their fixes, and most need calls that
0.2.0 lacks. They were not run on it. With a drop that waits for no partition put back, and a drop in every seed, 1 of 400 seeds
saves a write in a dropped space (seed 250). A taker that hangs up is cancelled before its match is written, and no seed failed for that.

## What it found after the fixes

The first three are written out in `MeetingFeaturesTest`.

| Features | Fault | Seen in |
|---|---|---|
| Retry, long run | Each attempt at a retry waited for the run's end, until they filled the queue and the partition refused every call. Leases lapsed, watches ended, and a keyed take's repeat came after its window. | 4 of 200 long seeds |
| Take, rollback | A take consumed a tuple without the fields that the rolled-back program lacked. | 140 of 300 seeds that had the second space |
| Drop, old disk | A disk from when the cluster had one node led a dropped space alone, since no other node still knew of its voters. | 1 of about 10,000: seed 5231 at 95d5660 |
| Partial cut, nodes without a full mesh | Runs stopped for the whole cut when the one node that reached both sides held no replica of the far groups. | 1 of about 10,000: seed 8398 at 95d5660. Seed 3392 at 0ba15d8 also stalls in a cut; see [detours](round-a-cut-link.md#large-clusters) |
| Upgrade, network faults | A client that failed to load the newer program called a record with its fields invalid. | 1 of 6,000: seed 1858 at 0ba15d8 |

Two of the new checkers were wrong at first. A copy may finish although a paused rule's trigger was written, if a running rule
takes that tuple as an input. And in runs a backup rightly leaves out a tuple whose lease has been completed.
