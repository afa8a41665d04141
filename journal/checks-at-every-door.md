# Checks at every door

Five bugs had one cause: a client checked what only the owner of the state can know. `neverDiscard` was judged against the caller's copy of the program, "all" meant the types in the caller's map, and only Meridian's loader asked whether it might change the map.
Now a partition's leader judges each change against the program that it runs. Clients still look first, so that a refused call changes nothing.

## Telling a discard from an override

0.5.0 sends the same `Unpark` for `discard` and `discardAnyway`, and its loader needs the override during an upgrade.

| Option | Verdict |
|---|---|
| A new request for the override, at level 6 | Nobody is protected until `cluster finalize`. |
| A new request for the careful discard, with a fallback | It adds a path that runs only in a mixed cluster. |
| Mark the careful discard in a field that 0.5.0 ignores | Chosen. A page's `rest` means nothing beside a position. |

So the old form is the override, and needs `admin`. A page is always careful. Until the upgrade is finalized, a client of 0.5.0 with `admin` and a stale program can still discard one task by its id.

## Types that a rollback has left out

Storing the mark in the layout needs level 6, and says nothing about what was left out earlier. Refusing every such discard would leave the tasks of a bad deploy parked for good.
The history of programs already has the answer, so both the client and [the leader](bugs/left-out-bag-blocks-discards.md) look there.

## Keeping feeds from the map

A token that only services accept would not do, since existing feeds have `write`, and so do the services themselves. Guarding the map's tables is not enough either: a `Change` can carry a cell's clique, and a `Steer` can delete a map, and services write both types.
So the program lists what is open, down to the cases of sealed interfaces, and whatever it gains later is closed. A node of 0.5.0 would ignore the list, so a program with one is deployed only once the upgrade is finalized.

A node calls leaders as the owner, so its HTTP applies the same `WritersLimit` itself.
