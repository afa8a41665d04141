# Profiles: a space for each, and one feed for those that drive

## The problem

Meridian knew one car. Judged by a truck's limits, 57 of 500 of its routes in Utrecht and 48 of 500 in Monaco break a tag. Journeys walked on the car's roads, so a tenth of short walks were four times the straight line.

## Where a profile's map lives

| Option | Verdict |
|---|---|
| One graph with a set of weights for each profile | Bans, barriers and zones give each profile other copies of a node, and a walker has twice the edges. Every cell would be cut for the union, and the car's repairs would pay for that. |
| **A space for each, with the car's rules unchanged** | Releases, regions' code, backups and repairs need nothing new, and a profile that is not loaded costs nothing. The price is that no write is atomic across them. |

The car's space lists the others, in one new table that no rule reads. The car is always there: making "the first profile that drives" the feed's home would have made behaviour depend on the order of loading.

The car is now `car.json`. A hash of every segment, weight, copy, street and line of the report is the same before and after, on Andorra, Monaco and Utrecht.

## One feed, first written to every space

This design is gone. [The next section](#one-home-for-the-feed) has the one that replaced it.

| Option | Verdict |
|---|---|
| A follower copies the car's changes | One order for all. But it needs a leader among services, a fresh truck's lookup waits for two runs in turn, and roads that only trucks have get no traffic. |
| **The service writes to the car, and then to the others** | An acknowledgement covers all, and each space judges the rows and the idempotency key by itself. It takes a commit for each, in turn. |

Three things needed care.

**When must a service begin to pass writes on?** It acknowledges a write before that write's run has ended, so it cannot have seen a notice in that run. Releases had solved this: the loader names a run at least 32 ahead, and a service never answers for a run over 32 beyond its mirror. Writes after that run are the services' job, and earlier ones the loader's. No clock is involved. A repeat gets its first attempt's run, so the same test keeps an old request from landing on the truck a second time.

**The loader's copy races the feed.** Holding the feed's rows in the new space until the copy ends would take new rules and unbounded memory. Instead the car is always written first, so a copy is right if the car still says the same after it is saved. An edge that changes a thousand times a second would never pass that, so a copy is also done once the feed has replaced it. I first tested "replaced" by comparing whole rows. A speed without `observed_at` keeps the time of the one beneath it, so a stale copy looked like the feed's, and a tester found 60 to 130 of 20,000 edges wrong. The model in `SharedTrafficTest` had plain integers, and so could not see it; it now has rows.

**Overlapping requests.** I had reasoned that either order is allowed, so each space may choose. But then a road stays closed for the car and open for the truck for good: a tester got that on 38 of 200 edges with no fault. A late repeat does the same.

| Mend | Verdict |
|---|---|
| Send the car's order along | The service learns only a run, and two requests in one run are ordered at the cell. A ticket for each request needs a version on every edge, in the car's space too. |
| Check before acknowledging | It adds a run to every acknowledgement, and on a busy edge it would "mend" rows that are merely on their way. |
| Check each request's edges a second later | It misses a service that dies, and adds work to the path of every write. |
| **Services sweep both caches** (`Concord`) | It has no state and covers every cause, a restore included. A difference must last a second, and is then mended. It takes a tenth of a core at most, so it is slow on a large map. |

The 200 edges now agree within five seconds. An incident for one profile got an id of its own for this, so that the sweep can tell it from one that the car has ended.

**A mend must not undo a confirmed row.** The sweep first wrote the car's value as a loader does, and checked afterwards. I thought that the second's wait made a race unlikely. But a paused service holds a request between the spaces for that long, and the tester saw a fresh lookup go back to an older weight in 4 of 4 runs. "Apply only if the edge still has this value" would not do, since a road that is closed and opened again has the same value. So a mend now marks the edge, then reads the car, and then sends a row that applies only if the mark is still there; any feed's row takes it off. The mark is in spare bits of the edge's time of observation, so a cell without such times pays nothing. Incidents have a table of marks. The copy after a release goes the same way, since that profile is being served.

A road that only trucks have keeps its rows only in their spaces, so a new profile also copies from those that were loaded before it. For that, services write to the profiles in the order of their loading, where they first wrote to all at once.

**The sweep erased a closure.** A truck's road was closed, and a release then opened that road to cars. The car had no row for it, so the sweep took the truck's away. That was found by reading, and a test then showed it.
Copying from the truck to the car at the release could undo a request that is between the two, and would race the sweep. So a service now spares whatever differs, or is closed for both, when it first sees a released map.
That is a remainder and no cure: every fault of this kind comes from keeping one feed's state in several spaces, each with its own order. One space that holds the rows of all roads, and that the profiles follow, would end them.

## One home for the feed

After [five wrong answers](bugs/profiles-disagree-on-traffic.md) I went back to the option that I had rejected first. Two of its three objections were wrong: it needs no leader, and roads that only trucks have can live in the car's space. The third holds, and is measured below.
The last commit with the sweep is "Accept a mend's marks only behind its token".

**What holds the feed?**

| Option | Verdict |
|---|---|
| A log of requests, which every space replays | A profile that is loaded later needs a state anyway, so that is two mechanisms. |
| A ledger of all roads by their ids, of which the car too is a function | No release would touch it. But one task must write both ledger and cells to give them one order, so all traffic would pass one key. Switching that on under traffic changes the tuples of a repeated request. |
| **The car's cells, and `SideRoad`s for the roads that it lacks** | The car's writes stay as they are, and a cluster without profiles reads and writes no new key. The price is that a release of the car's map moves roads between the two. |

A side road repeats a cell's rules for speeds, times of observation and closures, in about 20 lines. The model test holds both to one model.

**A copy holds outcomes only.** A profile gets a weight, a stop or nothing for each road. Expiry, `observed_at`, ways and the car's incidents are all decided in the car's space, so a profile has no timers, and no second clock can disagree. An incident for one profile is a closure over those, so the two never meet.

**How does an old copy not land on a new one?**

| Option | Verdict |
|---|---|
| Stamp each edge with the car's run | It costs 8 bytes an edge, and "complete through run N" still needs a record of its own. |
| Apply a copy if its run is later than the recorded one | Wrong for differences. A road is closed in run 5 and opened in run 6. The copy of run 6, made against run 4, is empty, and lands after that of run 5. |
| **Apply it only to the very state that it was made against** | One task compares a token, records the car's run, and emits the rows. A late, repeated or rival copy does nothing. |

The same case is why even an empty copy is written. It is also why only one copy can be under way. A start, a gap, a restore and a release of either map need no code of their own, beyond comparing all cells where it is otherwise only those that changed. To save work, the service that copied last goes on, and the others step in when it is 0.3 s late. No answer depends on that time.

**A release of the car's map.** The switch freezes the old cells and, since their writes name a map, the side roads. So any service or loader can read both and send the same parts. Writers learn of the new map from the very view that says whether the move has ended, and so wait for it with no notice and no clock.
The move has two steps, because the car needs only the first, which reads the side roads. The second reads the whole old map. I first let `stale=ok` lookups through meanwhile. But their run would be later than that of a row which they lack, so they wait too.

**Which rows are accepted?** A row is rejected only if no profile has its road, and a repeat must get the same verdict even if a profile was loaded or released in between. So the notice of 32 runs stays, and each profile judges under the request's key, by an empty write. Only requests with rejected rows, ways or `add=true` pay for that.
A topic's reader saves its side roads first. Its place moves with the car's rows, and a backup between the two would otherwise have the place without them.

**What the tester still found.** Both concern what outlives a map, and neither the order.

- A repeated incident on a trucks' road applied twice after the car had gained that road. The retired map refused it, which was taken as proof that it had refused the first attempt. But a profile had excused that one.
- A road that a release removed for all stayed as a side road, since the truck's old map still had it at the car's switch, and came back closed. The loader now ends by resetting those that no profile has. A side road also kept its time when its length changed, so each weight now carries its length, and is scaled.

**What was lost.** A reply no longer has `profile_runs`, since a profile's run is not known when the car has saved the rows.

## Top speeds

A truck's live speed is capped at its top speed. Never letting traffic beat the map's own speed would also respect `maxspeed:hgv`, but the map's speeds are cautious, and a van would then differ from a car on every free road.

## Proof

`scripts/check-routes.py --profile truck` reads the tags by itself. None of 2,000 truck routes on each of the three maps breaks one. Its first run objected to one, for an `only_straight_on` into a one-way road that ends at the junction; the loader reports such a relation and leaves it out, and the script now does too. A tester then found four forms that neither had known: `oneway:motorcar`, `maxheight:lanes`, `maxweight:goods` and `hgv_articulated`.

`SharedFeedTest` runs the real rules and services against a model of roads with one order. It mixes overlapping requests, late repeats, releases of both maps whose loader leaves the move to others, a second profile, new services, and copies and moves that come late and often.

I took its passing for proof, and then planted three bugs: a copy that ignores its token, a fresh lookup that accepts the run before, and a writer that does not wait for a move. It passed with each, since the services' copiers mend the harm before it looks.
So each has a test that fails with it. `RivalCopiersTest` runs no service, and requires after every late or repeated copy that the truck is just as the car was at the recorded run. `ProfilesTest` looks right after each reply, and writes to a gained road while nobody has moved its closure. Pausing the move's rule was no way to test that, since it stops all runs. No test forces a lookup into that moment.

`tools/profiles-storm.py` looks each row up for every profile right after its reply, on three nodes and three services. On the first version of this design, in 3 minutes with 7 kills, 17 pauses, 7 releases and a van's load, none of 3,750 lookups was wrong.

With the first design, on three real nodes with two services, four feeds sent 163,000 rows and incidents to Utrecht while a van was loaded. A node and a service were killed as it joined the feed. Car, truck and van all ended with exactly the 21,576 changed edges that the feeds had sent.

Lengths were compared on 400 trips between buildings on each map. GraphHopper 11 had its stock models, with the truck's sizes changed to ours. OSRM had its stock profiles, and for the truck its car with our sizes and `hgv`. Cells are the share within 10% of each other, and the median ratio.

| Utrecht, Monaco, Andorra | Meridian to GraphHopper | Meridian to OSRM | GraphHopper to OSRM |
|---|---|---|---|
| Car | 78, 80, 94%; 1.00 | 91, 98, 84%; 1.00 | 76, 79, 80% |
| Truck | 90, 84, 95%; 1.00 | 92, 94, 83%; 1.00 | 92, 85, 81% |
| Bike | 99, 50, 58%; 1.00, 0.91, 0.94 | 98, 90, 89%; 1.00 | 97, 44, 51% |
| Foot | 100, 96, 96%; 0.98 to 0.99 | 44, 99, 90%; 0.90, 1.00, 1.00 | 46, 94, 85% |

GraphHopper's bike prefers quiet roads, and ours takes the quickest. OSRM found only 224 walks in Utrecht, and both others 400. In Andorra, Meridian found no walk for 11 trips and no ride for 7, against GraphHopper's 18 and 7 and OSRM's none; 93 of that map's primary ways have `foot=no`.

## Costs

On Utrecht, three nodes of four partitions a profile, one service and one client shared six cores. Each load ran once, in a new process, and the other figures are three batches.

| Profile | Edges | Loading | Cache | The service's CPU for a route with steps |
|---|--:|--:|--:|--:|
| Car | 66,607 | 23.5 s | 10 MiB | 1.06 to 1.61 ms |
| Truck | 66,059 | 21.2 s | 10 MiB | 1.08 to 1.14 ms |
| Bike | 119,662 | 19.3 s | 12 MiB | 0.96 to 1.07 ms |
| Foot | 132,338 | 19.0 s | 13 MiB | 0.97 to 1.23 ms |

### What one home costs

Utrecht with car and truck, four partitions each, on one node with one service. Each design ran twice, with three batches of 60 requests. The machine had a load of 110 to 135 on 32 cores, so only the ratios mean anything. Cells are the range of the six batches' medians.

| | Written to every space | One home |
|---|--:|--:|
| Acknowledging 20 speeds | 19 to 42 ms | 8 to 23 ms |
| The same with a rejected row | 22 to 33 ms | 16 to 39 ms |
| A write, and then a fresh truck lookup | 39 to 73 ms | 46 to 90 ms |
| A fresh truck lookup without traffic | 1.9 to 7.7 ms | 2.5 to 4.9 ms |
| The same while a feed sends 100 speeds, with 40 ms between requests | 25 to 44 ms | 35 to 80 ms |
| The service's cores under that feed | 0.14 to 0.27 | 0.17 to 0.39 |

So an acknowledgement takes about half as long, and a fresh truck lookup under traffic about half as long again, since it waits for two runs in turn. The feed waits for its replies, so it also sent more rows to the new design. No larger map was measured, and the main job was not timed for this change.

### The first design's acknowledgements

A request of 20 speeds was acknowledged in 4.2 to 6.5 ms at the median with the car alone, in 4.5 to 5.1 ms once bike and foot were loaded, and in 6.0 to 6.6 ms with the truck too. The service was still warming up in the first batches. Without profiles, a write costs one more read of a cached key; I did not time the main job for that.
