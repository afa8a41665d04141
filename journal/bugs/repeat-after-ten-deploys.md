# After ten deploys, a keyed call could not get its first result

- **Found by** an outside test of the core, by a model. 0.3.0 did not have it.
- **It showed** as a write and a take, repeated after ten deploys that changed only another rule's guard, ended as `outcome_unknown` for as long as their keys lasted.
- **Cause.** A repeat under another program was always worked out with the first, and the control group keeps ten.
- **Fix.** The key's row also holds a mark of where the call's requests went. If that and the session are the same, the call is too, and no earlier program is fetched. Nor is the control group needed.
- **Cost.** Up to 5 more bytes in the key's row, and one more small hash for each keyed write. Speed was not measured.
- **Second fix.** If one of the ten deploys did change the call, its program was still needed. Programs before a space's last ten now linger for 16 minutes, timed by the control group's leader, which logs their end.
  Rollbacks still see ten. A deploy brings its jar again unless that is among the last ten, since a replica that replays an older release's log may differ in what lingers.
- **Its cost.** Up to 32 MiB more in the control group. A call that must try every earlier program loads the lingering ones too.
- **Left.** The size must be bounded. Past 256 lingering programs or 32 MiB in all spaces, the space with the most loses its oldest, and a repeat that needs it ends as `Unknown`.
  Refusing the deploy instead was rejected, since that could be an urgent rollback. A take that waits for over 16 minutes after the ten deploys can also outlast its program.
- **Tests.** `RepeatsAcrossUpgradesTest.aCallThatNoDeployHasChangedNeedsNoneOfTheirPrograms` and `aCallThatHasMovedGetsItsFirstResult...`; `ControlMachineTest.programsLingerWithinABound...`.
  `ManyDeploysTest.knownIssueARepeat…` shows what is left, with a removal whose field is no longer the key: it fails after 271 deploys, and not after 251. A write that had moved ended as `Unknown` only at level 4.
