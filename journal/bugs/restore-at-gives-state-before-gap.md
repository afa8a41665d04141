# `restore --at` gave the state from before a follower's outage

**Found by** a model that checked the manual of 0.8.0 against the product.

**How it showed.** The follower was down for a minute under writes, and went on with the changes. `--at` in that minute restored 2 rows of 56, without a word.

**Cause.** [Only a whole point counted as a gap's end](restore-at-accepts-future-and-gaps.md). Between two other points a restore could not tell a dead follower from an idle space, since an idle turn saves nothing.

**Fix.** A point says when its follower last found the one before unchanged, and how often it was to look. An instant that is over one such turn and 2 s later is refused, whatever kept the follower: a kill, a pause, the target or the cluster.
An instant after the newest point has the same doubt, so `restore` waits until an idle space's next point is due, and then refuses.

| Option | Verdict |
|---|---|
| Save the whole space after every stall | It needs no new bytes, but makes an overload worse. |
| Save an empty point before each change after a quiet spell | No new bytes either, but a reader could not tell such a follower from one of 0.7.0. |
| Warn | No fix. |

The two fields are of level 8. Without them a restart shows by the pins' holder, and a silence of over 64 s by the dates. A shorter stall does not.

**Test.** `DatedStatesTest.anInstantGetsItsOwnState...`, which draws its outages, and the two tests after it.

**Cost.** About ten bytes a point. A follower that is killed forgets that the space was idle, so up to a minute before its death can be refused too. `--at` can wait for a minute. An earlier target with an `--every` of over a minute restores only at its states' own instants.
