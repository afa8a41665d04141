# A refused deploy had lowered the replicas

**Found by** an outside test of runs and upgrades, by a model.

**How it showed.** `deploy --replicas 3` of a program that could not read a stored tuple was refused, and the space went from five
replicas to three without a word.

**Cause.** The client changed the number before it judged the stored tuples.

**Fix.** It judges the number first, by the control group's own rule, then upgrades, and changes the number last. If that last
step is refused, the error says that the program is deployed.

**Cost.** The two are still two changes, so a deployer that is killed between them has changed only the program. Running it again
completes it.

**Test.** `RefusedDeployTest`.
