# Staying seated joins runs, not stops

0.7.0 treated staying seated as a change that takes no time. It was therefore lost at [closed doors](bugs/staying-seated-needs-open-doors.md) and at [another platform](bugs/new-platform-ends-staying-seated.md). Only the last option below was built, and the others were ruled out by reading.

| Option | Verdict |
|---|---|
| Open the doors where a rule of type 4 applies. | Anybody could then board there. |
| Give the two trips berths at all platforms of the station. | It still needs doors, and fails in feeds without stations. |
| Join the trips into one at the load. | Reports name the single trips, vehicles split and join, and the calendars may differ. |
| A seat for each such end of a trip, with one mark. | If today's second trip is cancelled, the rider stays seated until tomorrow's. |
| A seat with a mark for each service day. | Chosen. A run's seat leads only to the run that the same vehicle makes. |

A stored `Entry` cannot gain a case or a field while 0.7.0 may read it. So type 4 stays an assured transfer, with -2 as its seconds, which 0.7.0 ignores. Nothing waits for `cluster finalize`.

The search does not infer that a late first trip delays the second. Unless a report says so, the rider misses it.
