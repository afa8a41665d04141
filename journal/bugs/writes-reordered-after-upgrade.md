# After an upgrade, an older write overwrote a newer one

- **Found by** an outside test of the clients, by a model.
- **It showed** on a connection from before the upgrade, which wrote the new records without waiting. Some rows kept an older value for good.
- **Cause.** A call that the loaded program refused went round by the map and a download, outside its partition's lane. Later calls overtook it.
- **Fix.** Every write and removal takes its place in `CallOrder` when it is made, and enters its lane once it and all before it are encoded. The line is empty unless a program is loading. Encoding in turn was rejected: each invalid call would hold up the rest for its own trip to the control group. The cost, not measured, is a few more futures for each call; and an invalid write delays that client's later ones by that trip.
- **Test.** `CallsAcrossUpgradesTest.writesAndRemovalsKeepTheirOrderWhileTheProgramLoads`.
