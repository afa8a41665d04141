# One account for a service's heap

## The problem

Testers of 0.7.0 ended services in four ways, all within the manual's sizes: [long walks](bugs/long-walks-exhaust-heap.md), [a backlog](bugs/catching-up-exhausts-heap.md), [a replacement](bugs/replace-exhausts-heap.md) and [four profiles](bugs/profiles-crash-starting-service.md).
A service had an `Account`, but the timetables were built without it. Each part took its own fraction of the heap, by an estimate or without one.

## What was chosen

`HeapBudget` has three kinds of holder. Residents (maps, timetables, reports) are charged as they are read. Spares share one evicting bound. What passes (messages, searches, news) takes what is free, and waits or goes another way if that is too little.

| Question | Options | Choice |
|---|---|---|
| How much may timetables have? | Keep 30%, and count truly. The tester's timetable is then 47% of its heap, and would be refused, though 0.7.0 served it until it was replaced. | 30% is assured, and they may have what the maps leave of half the heap or more. The maps' cache gives way, since it can fetch again. |
| Old and new do not fit together | Refuse the new one, which leaves a service that a restart would mend. Or drop the old one first. | Drop it. A weak reference tells when the last search has let go of it, so no request has to carry a lease. |
| How to weigh an edition | Store its size, which `Edition` cannot gain. Measure the heap, which other threads move. Count entries by formula. | Formulas, with a test that measures them. |
| How to size a fetch of news | By the mean size: a thousand small messages before eight large ones put all eight in one fetch. One at a time: a round trip for each small message. | By the worst case, from the tally of entities. The usual run still takes one fetch. |
| How to evict spares | A cache library, with a hash lookup for each stop of each round. Weak references, which this collector promotes. Oldest first, which finds nothing when a search sweeps more than fits. | Holders keep their own arrays, and the bound evicts at random with a second chance. |
| Kept climbs and paths | Make them spares. | Left alone. They are held softly, so they end nothing, and they are on the main job's path. |

Only the choices were built. The other options were judged on paper.

## What is held, and what is charged

`TimetablesHeapTest`, on 512 MB, after a journey and a collection:

| Feed | Held, MB | Charged, MB |
|---|--:|--:|
| 82,720 trips | 25.8 | 25.0 |
| 43,232 stops | 19.3 | 21.7 |
| 298,000 runs of `frequencies.txt` | 29.4 | 29.1 |
| 15,506 lines | 18.4 | 19.7 |
| 14,303 rules between trips | 19.1 | 19.6 |
| Stations of 300 platforms | 46.0 | 49.8 |

## Pushing the limits

A script sent the largest messages that the manual allows to two services with 512 MB, beside the longest walks, transit isochrones and a replacement. It found three more faults in the first version.

| What happened | Cause | Fix |
|---|---|---|
| Messages of 2.5 MB, sent one after another, ended the service that took them. | [Ended threads kept their writes](bugs/ended-threads-hold-their-writes.md). No account would have shown it. | The watchdog holds threads weakly. |
| One message of 7 MB was accepted, and then both services refused every fresh request until it expired. | Five delays on a trip of 400 calls become 4 KB of times, so it weighed 400 MB. A service asked only whether it was full already. | It weighs each report as it checks it, and counts the messages that have yet to show. |
| Found by reading: a backlog about very long trips could pass the worst case for news. | That took an entity to have 128 calls. | The first fetches are short, and larger entities lower the later ones. |

## What is left

A service knows only of its own messages that have yet to show. Several services that each take a huge one at once, or a larger timetable under many reports, can still overfill them. They then refuse fresh requests and messages until reports have expired.
A cache that has fetched its packed rows again keeps their bytes too, and grows by up to a fifth. That is counted, and only costs evictions.

## The cost

0.7.0 and this build, alternately on one busy machine, in processor time. Each round had 20,000 routes between positions in Utrecht, and 100 journeys among 7,200 stops. All answers were equal.

| The last five rounds | 0.7.0 | Now |
|---|---|---|
| A route, µs | 102, 71, 70, 68, 66 | 66, 164, 75, 62, 73 |
| A journey, ms | 8.9, 9.6, 8.3, 10.2, 8.6 | 8.1, 8.3, 7.8, 7.0, 8.5 |

The routes differ by less than the noise.
