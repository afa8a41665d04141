# The main job on a full machine

## Problem

With 1.25 lookups for each update, 32 cores are full at about 200,000 updates a second. The target was 240,000. Services had also seemed to take 17 to 25% more than 0.7.0's.

## The suspected regression

Services of both builds ran side by side under one load, on 12 million edges, so that the machine's noise fell on both.

| Cores, once the compiler had nearly done | 0.7.0 | f9dd753e |
|---|--:|--:|
| The whole map, 15,000 lookups a second each: HTTP threads | 1.079, 1.078 | 1.077, 1.077 |
| The client and its mirror | 0.144, 0.118 | 0.148, 0.118 |
| Two regions, 2,500 lookups a second each: all but the compiler | 0.63, 0.64 | 0.65, 0.66 |
| Their compilers, in the first half minute | 0.23, 0.28 | 0.28, 0.33 |

So the earlier runs, of 15 s, had mostly timed the compiler. The lasting cost was 3%, and only with regions. The profile named one part of it: a timer for each question about verdicts, which woke a thread of its own. Those now share one (`Reminders`), which was not timed alone.
The memory account does not show in a profile. The street of a stop is looked up only for OSRM's stops between the ends.

## Where a lookup goes

These are shares of a service at 60,000 lookups and 30,000 updates a second, on 50 million edges. Its HTTP threads took 54 µs for a lookup.

| | Share | What stands in the way |
|---|--:|---|
| The search, with paths | 48% | It waits for memory, and [five redesigns failed](what-a-search-waits-for.md). |
| Sending the reply | 17% | TCP's own work, with the delivery to the driver's socket |
| Reading the request, and polling | 8% | Likewise |
| HTTP, routing and taking traffic in | 10% | No method has over 0.6%. |
| The collector, the compiler and the mirror | 12% | |

A profile also charges some trivial methods, such as `DataLoss.affects` with 3%, and a different one in each process. We take those for the collector's barriers, whose code lies at the end of a compiled method. That was not proved.

## Naps, polls and staffing

Settings changed every 4 s within one run, at 195,000 updates a second on 32 EPYC cores, of which the host took one. Each had about 9 s. No answer was checked, and no setting kept the limits on that host.

| A nap's longest, ms | The driver polls every | Threads meant to be busy | Idle cores | Service | Driver | Lookups' p99 in the median second, ms |
|--:|--:|--:|--:|--:|--:|--:|
| 0.5 | 0.25 ms | 70% | 3.1 | 15.9 | 6.1 | 43 |
| 2 | 0.25 ms | 70% | 3.3 | 15.5 | 6.2 | 49 |
| **2** | **1 ms** | **70%** | 4.7 | 15.1 | 5.6 | 33 |
| 4 | 1 ms | 70% | 3.8 | 15.9 | 5.8 | 46 |
| 2 | 2 ms | 70% | 2.6 | 16.3 | 6.1 | 72 |
| 2 | 1 ms | 85% | 4.7 | 15.2 | 5.7 | 47 |
| 2 | 1 ms | 55% | 2.3 | 16.1 | 6.0 | 174 |

The noise is about half a core. The bold row agrees with an earlier trial on a Xeon, where the naps saved 1.3 cores and the polls 0.9, and is kept. The longer naps cost the usual lookup a millisecond, so they begin only once 70% of the machine is busy.
The driver polls less from 150,000 lookups a second. **That half a core is the measuring tool's gain, and not the product's.**

At 220,000 and 240,000 every setting left about one core idle, and lookups queued for seconds. One run at 220,000 with young collections every 4 s kept up, with a p99 of 449 ms, and held 4 GB more. Its host was also quieter, so it shows nothing.

## Where it stands

2fb2c5ce (0.7.0) and 6f8ed30a ran in turn on 32 quiet EPYC cores with 50 million edges, under 6f8ed30a's driver. All six runs passed, with no failed request, and all 72 checked answers were exact.

```sh
tools/compare-main-job.sh run --rate 180000 --warm-up 25 --seconds 30 --checks 12
```

| | 0.7.0 | 6f8ed30a |
|---|---|---|
| Freshness p99, ms | 729, 758, 750 | 782, 795, 741 |
| Acknowledgement p99 | 76, 79, 70 | 79, 82, 73 |
| Pair lookups' median | 2.1, 2.3, 2.2 | 3.2, 3.3, 3.2 |
| Their p99 | 16.1, 17.8, 14.0 | 17.2, 18.2, 17.3 |
| The service's cores | 13.7, 14.4, 14.0 | 13.3, 13.7, 13.1 |
| The nodes' cores | 5.3, 5.4, 5.3 | 5.7, 5.8, 5.7 |

**The target is missed, and the two builds are about level.** The service takes 5% less and the nodes 7% more, probably for compression. The usual lookup is a millisecond slower, as the naps were expected to make it.

6f8ed30a then held **190,000 updates and 237,500 lookups a second for ten minutes,** in one run, at p99s of 803, 74 and 19.6 ms and medians of 522, 21 and 3.2. No request failed, and 24 checked answers were exact.
The nodes took 5.4 cores, the service 13.3 and the driver 5.0, and the service held 11.4 GB. No higher rate was tried on that host, and 0.7.0 has not run at this rate with this driver, so it shows no gain.

With 2,000 lookups and the nodes' folders in memory (`TMPDIR=/dev/shm`), one run of 30 s at 1,000,000 updates a second gave p99s of **1,147**, 87 and 7.1 ms, so it missed the limit on freshness. No request failed, and no answer was checked.
The service took 4.1 cores, and grew only from 10.6 to 11.1 GB, so its heap is no longer the cliff. The nodes took 16.9 cores.
