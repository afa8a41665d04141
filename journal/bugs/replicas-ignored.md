# A release ignored `--replicas`

**Found by** an outside test of Meridian, by a model.

**How it showed.** `load --replace --replicas 5` exited with 0 and left three.

**Cause.** The option was used only to make a space.

**Fix.** A release and a resumed load deploy with it. A resumed load with other `--tiers` starts afresh.

**Cost.** A deploy for each release that names the option.

**Test.** `RivalLoadersTest.aReleaseAsksTheClusterForItsReplicas`.
