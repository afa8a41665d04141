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

Messages apply in the order of their arrival, and not by their timestamps. One timestamp from a wrong clock would otherwise silence its feed until that time came.

## The search

RAPTOR needs no precomputation that a delay could spoil, which rules out transfer patterns and trip-based routing's lists of transfers. A connection scan would need its sorted array mended at each delay.

- **Overtaking.** Runs are grouped so that none overtakes another, lazily, for one course and day. A skipped stop changes a run's doors, and so puts it into another group; it needs no case in the search.
- **Transfers for routes and trips.** With these the earliest arrival at a stop is not the best one. Keeping several labels at each stop would slow every feed. Instead a stop is split into berths, only where a rule names a route or trip.
- **Walks** are not closed under composition, so each berth has one time for arrivals by vehicle and one for being ready to board.

## The library for GTFS-Realtime

The official `gtfs-realtime-bindings` 0.0.8 was generated by protobuf 3.16. On the 4.33 that the map reader needs, each class logs that it is open to a denial of service. OpenTripPlanner's `gtfs-realtime-protobuf` has the same classes from a recent compiler. Neither knows the relationship `NEW`, which arrives as an unknown field, and would silently have read as `SCHEDULED`.

## What the random test found

Its scan keeps every arrival and ranks transfer rules by itself. It found one fault in the first version: a rider could walk from the point of a station itself, and so beat a walk from any of its platforms.
