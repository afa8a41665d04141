# A frozen loader deleted the map that had overtaken it

**Found by** reading, in a review of recent fixes by a model, and then shown on real processes.

**How it showed.** As the cell numbers went round, a release was frozen with SIGSTOP, a later one finished, and the first was resumed. It said that it had
changed nothing. All 254 cells of the served map were gone, with their traffic, and lookups got 500.

**Cause.** The two maps had the same numbers, and nothing asks whose a cell is. The loser wrote its roster again and abandoned its map. Its batches,
hand-overs and origins would have hit the winner's cells too, since only a look before each kept them back.

**Fix.** No write of an overtaken loader applies.

| Who | Does |
|---|---|
| Every release | Writes through a `Permit`, as a first load already did: only up to a revision at which it has seen that no later map has begun. |
| A release that follows an unfinished one | Begins, makes a fence, abandons each earlier map that still has a roster, and waits for that run. Only then does it write a cell. |
| The rules | Keep the roster of a map that they give up, overtaken or silent, so it lists all that its loader writes until the fence. No timer deletes by a roster any more that a later map's numbers could meet. |
| A loader that sets the replicas | Makes a fence, looks whether its map is still served, and sends a change that the control group refuses after any later revision. |
| A loader that discards parked tasks | Judges by cell numbers only if, after reading the tasks, it sees that those are still its own. |

An owner in each cell would not do: rows are stored by plain writes, which no rule can judge.

**Cost.** A release after a failed one makes a revision, and so does `--replicas`, which deployed before. A dead loader's roster stays until the next release: some 12 bytes a cell.
If the winner dies between its beginning and its fence, what the loser wrote in its last second stays as long. `ControlRequest.Replicate` has a new field.

**Left.** A loader that has switched and asked for tiers may still add them late, if it is frozen inside that deploy. Tiers in place move no key, and change no answer.

**Test.** In `RivalReleasesTest`: `aLoaderThatWakesLeavesTheWinnerOfItsCellNumbersAlone`, `whatASilentLoaderWritesAsItWakesGoesWithTheNextRelease` and
`aLoaderThatIsHeldUpAfterItsLastLookDoesNotSetTheReplicas`. `aLoaderThatIsHeldUpBetweenItsSwitchAndItsNextLookKnowsThatItWasServed` is the test that
[an earlier fix](losing-release-changes-space.md) lacked.
