# Traffic belongs to a road, and a road is its ids and its place

## The problem

[One home for the feed](profiles.md#one-home-for-the-feed) held under an outside tester's 2.3 million states, but four finds lay at changes of map. Side roads had been added beside the cells, and all that a release or `carry-over` knew about maps applied only to the cells. `SharedFeedTest` missed them because its model knew roads by their ids, as the code did.

None of the options below was timed. They were chosen by what they get wrong.

## Where is a side road?

| Option | Verdict |
|---|---|
| One map that is the union of all profiles' | It ends side roads, but it is a third rewrite, and this code must stay for old spaces. |
| Ask the profiles' maps each time | It stores nothing, and works at the car's switch, since they are released later. At their own switch nothing says whether a row came before or after. It is what 0.7.0's rules get. |
| A field in `SideRoad` | A client with one more field than the deployed program is refused, so services could not roll. |
| **A table beside it, written by the same task** | New tuples wrap the old ones. A loader fills in what 0.7.0 left without, before any map changes. |

A place in a tuple of its own would have needed an order between two bags. For incidents it is one all the same: their reports share a bag with their ends, so a wrapper would have lost that order. They reuse `LastPlaces`, which a service saves first.

There is still one side road for each pair of ids. If two profiles give them to different roads, as in the middle of a renumbering, a row means that of the first profile, and replaces the other's traffic.

An incident loses an edge once the car's map has its ids elsewhere, minutes before the truck's does. I first let it go for all, because leaving it listed would have meant teaching `StrayEdges`, the repair after a loss and every later release that a listed edge may be another map's. `FormerEdges` keeps it where only copiers look, so it can close no road of the car's. An incident that comes in the last seconds before the switch gets its row just after it, and [until then copiers look in the old map](bugs/late-incident-misses-truck.md).

## Who forgets a road that no map has?

Its traffic must go, since no row could lift it, and it would return with the road. But the maps of one command switch in turn, and a road may pass from the car to the truck.

| Option | Verdict |
|---|---|
| Services, whenever a map changes | They cannot know that the next profile is about to gain the road. |
| A task that names every profile's map | A loader records a map before it switches, so the record is right on both sides of the switch, and fences nothing there. |
| **The loader, with a task that spares any road written since its look** | Traffic of a road that no map has is invisible, and only a load can bring it back. So it is enough that each command first forgets what the last has left, and services need not. |

The `Round` row says that this is owed. While it stands, the car's lost roads are all kept, which also saves one that only cars had before and only trucks have after. I first let the next command continue an unfinished round, to save that road even after a crash. But then a release that went back to the old map revived closures that the feed had been unable to lift. So at first a crash made that road a leftover, [which lost closures](bugs/rerun-release-loses-closure.md). Now the feed can lift them, and the round goes on.

I had taken a missing space for a removed profile, as 0.7.0 did. [A tester's restore](bugs/restore-order-loses-truck-closure.md) showed otherwise.

## Proof

`RoadsByPlaceTest` starts from spaces that 0.7.0 backed up, and holds both profiles to a model that is keyed by place. It releases on the old rules, finalizes, renumbers, releases the truck alone, puts incidents just before each switch, adds edges, abandons rounds, and carries over twice.

Five bugs were then planted, one at a time. Its first seed caught a row that misses an added edge, a late incident without blocks, and a `carry-over` without side roads. It missed a copy by ids alone and a round that nobody finishes, so those have cases of their own.

Seed 10 found a fault in the first fix. A late incident on a truck that was renumbered before the car got no blocks, because the car's old map had both its ids, though elsewhere.
