# A map's identity

## The problem

A map is known by its number, and its vertices by the numbers of its cells. Both were counted in the space, and several things outside the space kept them.

| Kept by | What happened in 0.4.0 |
|---|---|
| A cursor, which named no map at all | Across a release, up to 375 of a reach set's 3,600 vertices were missing. A list of 128,880 traffic rows gave 229,170. |
| A regional service's plan and table of ids | An accepted loss took a release back, and the next map got its number. Of 200 routes, 111 were wrong. |
| A whole service's mirror, while it was cut off | After the same history, it wrote 50 closures in the lost map's names into the next map's cells. Tasks failed, and every service answered 503. |
| The same mirror, with no loss | Its map was replaced and forgotten, and the cell numbers went round. The result was the same. |

An outside test by a model found the first two. The last two came from asking who else holds a name, and both showed on real processes.

## Options

The rules' types had to stay those of 0.4.0, so that both releases' services and loaders can share a space.

| Option | Verdict |
|---|---|
| A random stamp in the catalog, or in a row of its own | It mends caches and cursors of new services. A `Change` carries no stamp, so late writes would still land in the wrong map. |
| Forget all caches when the mirror sees a new life | The same, and a service that is cut off sees nothing. |
| The space's revision as the map's number | It is never used twice, but each release would need a fence, and a restore starts it again at 1. |
| Fence every write of a service by revision, as a loader's are | It is exact, but each deploy would then refuse parts of requests in flight, on the main job's path. |
| Burn numbers with a thousand `Begin`s under the old rules | Each abandons the last, which sends a chore to every served cell. |
| **Let both counts rise with the run number** | Kept. |

## The design

**Numbers.** A loss makes run numbers [leap by about 2^36](bugs/mirror-stale-after-long-loss.md). `MapNumbers` skips one map number and 1,024 cell numbers for each 2^24 runs since the last release began.
After a first loss that is about 3,700 maps and 3.8 million cells. It needs no record of the loss, so nothing can be lost with it. All that was keyed by the number became right without a change: caches, errands, idempotency keys, and services of 0.4.0 too.
The rule that begins a release now takes any higher number. A loader that skips deploys that rule first.

Two loops ran over all numbers, and now read the rosters or invert the origin's hash. A regional service dropped the maps whose numbers were three behind, and now keeps those in use.

**Old views.** Cell numbers have 24 bits, so they must go round. A replaced map keeps its numbers for 11 minutes. `Currency` asks partition 0's leader for the last run every 10 s, and a service whose mirror has not been
confirmed for a minute catches up before it names a row. A fresh read would not do, since it waits for a run, and traffic is saved even while no run can end.

**Cursors.** `next` names the cluster, the space's id and the map's number, and any other gets 404 `expired`. A service of 0.4.0 refuses unknown parameters, so that is written only at level 5.
Until then a cursor is judged by the run that it already had: the map must be known to have been served at that run. The space remembers a switch for 11 minutes, and a service from its own start. If neither can tell, the cursor expires.

Paging in the order of ids would survive a release, but costs a whole search for each page.

## Tried on real processes

| Setting | Result |
|---|---|
| Nodes of 0.4.0, a whole and a regional service of 0.4.0, and a regional one of this build. A release was lost; then this build's loader, 0.4.0's and this one's again each released. | The numbers went from 1 to 3,713. All 1,800 answers were exact, and reach sets paged through the three services in turn were whole. |
| Six tiers, reached with small cells on 4,900 vertices; whole and regional services; three releases and three killed nodes | All 7,080 answers were exact, under 8,700 rows. |
| A loader with `--tiers`, frozen 0 to 1.3 s after it began to add them, while another released; six trials | All 6,920 answers were exact. Two loaders saw that they were overtaken, and four ended normally. |

## What remains

- Like the leap of runs, the skip is a margin and no proof. It is under 100 maps after 57 losses of one space.
- A loader of 0.4.0 skips nothing.
- A map of over an eighth of the cell numbers skips none of them, since gaps could leave no room for the next. Only `Currency` guards those, and such a map takes far longer than a minute to read.
- At level 4, a cursor from another cluster is taken for this one's if the run numbers happen to fit.
