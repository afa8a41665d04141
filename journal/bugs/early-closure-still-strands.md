# A closure from before `cluster finalize` still strands a detouring car

**Found by** an outside test of Meridian, by a model. `tools/known-issues/early-closure-still-strands.py` shows it.

**How it shows.** This release loads a map before the upgrade is finalized, and a side street is closed. Under the new rules a car still cannot [turn round at that closure](closure-strands-detouring-car.md), as in 0.5.0.

**Cause.** A turnaround opens when its edge closes. The rules of 0.5.0 saw that happen, and nothing looks at existing closures when the rules are replaced.

**Remedy.** Release the map again after finalizing, which a map that 0.5.0 loaded needs anyway. The script passes with that step.

**Designs, not built.** Acting on every repeated closure would add tasks to each report of a standstill, and miss closures that are not repeated. A sweep over all cells after the deploy would be a second kind of release.

## In 0.7.0

The plan was to mark such maps and answer 409 in place of "unreachable". That would have refused trips to islands too, left reach sets and detours wrong, and missed the maps that 0.6.0 had finalized.

So the map is mended where it lies. After the rules are replaced, a service with `admin` reads the nodes that have copies. `OldTurnarounds` finds each copy in the middle of a two-way road that can only drive on.
If the map has no edge back at any of them, it is from 0.5.0 or before, and gets them. Those that are shut although the road ahead is closed are then opened, by the tuple that a cell would have sent. No lookup knows of any of this.

On Utrecht, a map that 0.5.0 had loaded got 56 such edges, in about 3 s on a busy machine. The loader of 0.6.0 makes 55. I did not trace the difference.

The stored map does not say why a copy has no edge back. So on a map of 0.5.0, a car also turns round in mid-road where a `no_u_turn` forbids it, if the road just ahead is closed.

`FeedsFixtureTest.aCarTurnsRoundAtAClosureOnAMapOfAnyRelease` tests maps that 0.5.0 and 0.6.0 loaded.
