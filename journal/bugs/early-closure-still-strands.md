# A closure from before `cluster finalize` still strands a detouring car

**Open.** **Found by** an outside test of Meridian, by a model. `tools/known-issues/early-closure-still-strands.py` shows it.

**How it shows.** This release loads a map before the upgrade is finalized, and a side street is closed. Under the new rules a car still cannot [turn round at that closure](closure-strands-detouring-car.md), as in 0.5.0.

**Cause.** A turnaround opens when its edge closes. The rules of 0.5.0 saw that happen, and nothing looks at existing closures when the rules are replaced.

**Remedy.** Release the map again after finalizing, which a map that 0.5.0 loaded needs anyway. The script passes with that step.

**Designs, not built.** Acting on every repeated closure would add tasks to each report of a standstill, and miss closures that are not repeated. A sweep over all cells after the deploy would be a second kind of release.
