# Timetables: reports as rows, and a search in the service

## The problem

Meridian refused a GTFS feed as "not UTF-8 text", and its edges of fixed time cannot miss a connection. A trial had shown that a rule can hold 40,000 delays a second, and that plain RAPTOR is wrong in 38 of 10,000 journeys once late vehicles are overtaken.

## What a row is

| Option | For | Against |
|---|---|---|
| A row for each trip, with planned and live times, as in the trial | The rule does the arithmetic. | A trip has many days, so days must be opened by timers, and then no past or far date can be asked for. A new edition renumbers the trips, so reports need carrying over, as the roads' releases do in 2,900 lines. |
| **A row for each real-time entity, in the feed's own ids** | Deleting by entity id, which is all that a differential message gives, is removing a row. A new edition needs nothing. Any date costs nothing until it is asked for. | Every service works out every report's times. |

The plan itself never changes, so it is pages that a service reads once.

A request is one tuple, because a write of several may span runs, and half of a full dataset is a state that no feed ever sent. All messages pass one key. That gives one order among feeds, and bounds the rate by one partition.

Messages apply in the order of their arrival, and not by their timestamps. One timestamp from a wrong clock would otherwise silence its feed until that time came. Full datasets [have since become an exception](bugs/older-dataset-replaces-newer.md).

## The search

RAPTOR needs no precomputation that a delay could spoil, which rules out transfer patterns and trip-based routing's lists of transfers. A connection scan would need its sorted array mended at each delay.

- **Overtaking.** Runs are grouped so that none overtakes another, lazily, for one course and day. A skipped stop changes a run's doors, and so puts it into another group; it needs no case in the search.
- **Transfers for routes and trips.** With these the earliest arrival at a stop is not the best one. Keeping several labels at each stop would slow every feed. Instead a stop is split into berths, only where a rule names a route or trip.
- **Walks** are not closed under composition, so each berth has one time for arrivals by vehicle and one for being ready to board.

## The library for GTFS-Realtime

The official `gtfs-realtime-bindings` 0.0.8 was generated by protobuf 3.16. On the 4.33 that the map reader needs, each class logs that it is open to a denial of service. OpenTripPlanner's `gtfs-realtime-protobuf` has the same classes from a recent compiler. Neither knows the relationship `NEW`, which arrives as an unknown field, and would silently have read as `SCHEDULED`.

## What the random test found

Its scan keeps every arrival and ranks transfer rules by itself. It found one fault in the first version: a rider could walk from the point of a station itself, and so beat a walk from any of its platforms.

## What a second tester found

The first version stored the name of a report's feed, and sought its timetable anew at each reading. So a bus's cancellation could hit a train with the same id, and a report stopped applying once a later load made its id ambiguous. A report is now tied, when it is posted, to the lineage of the one timetable that it fits. A name would not do, since feeds' files often have a date in theirs.

An added trip without `start_date` also had no day in its identity, so tomorrow's displaced today's.

## Following the reports

The first version mirrored the `Report` rows, a thousand to a key, and compared each changed key with its last state. I had assumed that a mirror patches only the row that changes. It decodes, and encodes again, every row at the key. At 40,000 delays a second on a million trips, a delay took 66 s to show; at 15,000 it took 5.7 s, and half of the service's CPU went to that decoding and its garbage. The trial had not met this, because its keys had 15 rows.

| Option | Verdict |
|---|---|
| A key for every few reports | A mirror does not say which keys have changed, so it needs a tree of stamps above them, and a full dataset touches every key. |
| Only the messages, as a log | Nothing compacts it: ten minutes at that rate are 24 million entities. |
| **The rows, and a log of the last 30 s** | A service reads the rows once, and then fetches each message once. The log costs the nodes a second copy of each message. |

## Walks

A profile for walking is not built yet, so the search knows only an interface that gives metres between positions, and the first thing behind it walks the car's roads in both directions. Lengths are whole centimetres, because the backward search must see exactly the walks that the forward one saw.

An area is drawn as circles around the stops that are reached. Following the streets there would be a search without bound, for a day's reach on a country. The test that holds areas against journeys found that they disagreed on how far one may walk without any ride.

## Speed

All with `tools/transit-bench.py`: a million trips, 40,000 delays and 100 journeys a second, on three nodes and one service. Each row is one run, in milliseconds at p50 and p99. No checked ride had a wrong delay in any.

| Build | Cores | A delay shows | A journey |
|---|---|--:|--:|
| Mirrored rows | 6 reserved | 66,000 and 84,000 | 46,000 and 69,000 |
| A log of changes | 6 reserved, nearly all used | 236 and 772 | 20 and 155 |
| And three changes to the search | 20, shared with other work | 82 and 543 | 8.9 and 45 |

The last two rows differ in their cores too, so they do not show what the three changes gain, and none was timed alone. They are: a first round backward from the goal, which ends a search that could never arrive; the search back keeps to where the search forward has been in time; and runs with one timing are ordered by their least and greatest shift.

Without delays a journey takes 3.5 and 6.9 ms. Under them it misses the goal of 20 ms. At that rate each course changes four times a second, so most searches sort a city's courses into convoys again. That was half of the search's CPU in a profile at 15,000 delays a second, before the last changes. Next I would move one run within its convoy when its report comes, or sort only the runs near the asked time. The main job did not run beside any of this.

GraphHopper 11's transit router and Meridian each had one client that asked for journeys between random stops, without delays or a map, on a busy machine. Cells are the server's CPU for a request, in three batches.

| Feed | Meridian | GraphHopper | Requests that found a journey |
|---|--:|--:|--:|
| Cairns, 1,339 trips | 0.6 to 1.1 ms | 73 to 83 ms | 100% and 60% |
| One made-up city, 20,000 trips | 2.0 to 2.3 ms | 880 to 1,620 ms | 98% and 59% |

That is not like for like. Without a map GraphHopper had no streets on which to walk between stops, and a search that finds nothing may be its dearest. Its batches ended after 8 s, so they had about 100 requests on Cairns and 8 to 18 on the city, against Meridian's 1,000. Its median wait was 63 to 78 ms on Cairns and 14 to 321 ms on the city; Meridian's was 0.9 and 2.3.

On Cairns, 1,000 journeys on five days, with half the trips late or cancelled, equalled a connection scan that read the feed by itself, both before and after the changes to the search.

On Utrecht's map, a journey between positions took 4.5 ms, and 13 ms with a drive within 3 km and geometry. Walks of 300 to 900 m were 1.7 times the straight line at the median and 3.9 times at p90, which is what the lack of footpaths costs.

## What a report costs the collector

The 45 ms above were mostly the busy machine. On 12 reserved cores the same build gave 19.6 and 22.2 ms. The mirror's encoding of whole keys was no longer involved, since the log of changes had ended it.

I expected the sorting of convoys to be the cost, and it was two fifths of a search. But searches took only 0.6 of the service's 3.6 cores, and the collector 1.8. A report lives for 25 s, so it is marked again at many young collections, and each kept its decoded message: about ten objects, needed only if the timetable is replaced. The service now reads the reports from the cluster again in that case.

| Build | The service's cores | A delay shows, p50 and p99 | A journey, p50 and p99 |
|---|--:|--:|--:|
| Before, two runs | 3.62, 3.67 | 71 and 226; 80 and 253 | 8.5 and 19.6; 8.8 and 22.2 |
| Only a report's placement is kept | 2.26 | 74 and 771 | 8.4 and 17.6 |
| And runs are found and sorted through arrays of numbers | 2.02 | 51 and 164 | 7.4 and 15.5 |

The last two rows are one run each, and I do not know why one had 771 ms. A young collection fell from 0.75 s to 0.18 s. Of a search, sorting convoys still takes three tenths, and finding a stop's walks for the first time a seventh.

## Beside GraphHopper, with streets

The comparison above gave GraphHopper no streets. This one gave both the made-up city with a street grid through its stops, and asked for journeys between positions, on a busy machine. Both found every journey, and Meridian's took 1 to 2% longer at the median. Cells are three batches after one to warm up.

| | Requests in a batch | CPU for a request | Median wait |
|---|--:|--:|--:|
| Meridian, with the foot profile | 1,000 | 3.4 to 4.0 ms | 3.0 to 4.0 ms |
| GraphHopper 11 | 39 to 92 | 214 to 537 ms | 48 to 54 ms |

## Beside the main job

One service and three nodes carried both on 12 cores: the million trips with 40,000 delays and 100 journeys a second, and a small main job of 4 million edges with 10,000 updates and 12,500 lookups a second, for 30 s. Cells are milliseconds at p99.

| | A delay shows | A journey | A lookup | An acknowledgement | The main job's driver's own delay |
|---|--:|--:|--:|--:|--:|
| Both | 837 | **104** | **73** | **117** | 35 |
| The main job alone, just afterwards | | | 19 | 39 | 8.6 |
| Both, 17 minutes later, with 5 s more to warm up | 150 | 14.4 | 7.2 | 39 | 2.5 |

The first run missed the limits. Its driver was late too, which points to the machine, but I did not record stolen time then. Every checked answer was right in all three. The main job at its full size has not run beside timetables.
