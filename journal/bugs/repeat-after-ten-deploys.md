# After ten deploys, a keyed call could not get its first result

- **Found by** an outside test of the core, by a model. 0.3.0 did not have it.
- **It showed** as a write and a take, repeated after ten deploys that changed only another rule's guard, ended as `outcome_unknown` for as long as their keys lasted.
- **Cause.** A repeat under another program was always worked out with the first, and the control group keeps ten.
- **Fix.** The key's row also holds a mark of where the call's requests went. If that and the session are the same, the call is too, and no earlier program is fetched. Nor is the control group needed.
- **Cost.** Up to 5 more bytes in the key's row, and one more small hash for each keyed write. Speed was not measured.
- **Left.** If one of the ten deploys did change the call's bytes or partitions, the repeat still ends as `Unknown`, and applies nothing. To mend that, jars would have to be kept by age, without a bound on their number.
- **Test.** `RepeatsAcrossUpgradesTest.aCallThatNoDeployHasChangedNeedsNoneOfTheirPrograms`.
