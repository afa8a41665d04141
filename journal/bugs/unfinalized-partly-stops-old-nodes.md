# Before finalizing, `deploy` accepted a program that 0.5.0 cannot load

**Found by** an outside test of the operator's tools, by a model, on real processes.

**How it showed.** A record implemented `OpenToWriters.Partly` in a program without the annotation. Back on 0.5.0, every call got 503 with a `NoClassDefFoundError`.

**Cause.** `LevelCheck` looked only for the annotation.

**Fix.** Below level 6 it also refuses a program whose classes name that interface.

**Cost.** Such a program waits for `cluster finalize`. Until then, each deploy reads its jar once more.

**Test.** `UpgradesTest.anInterfaceThatTheLastReleaseLacksWaitsForFinalizing`.
