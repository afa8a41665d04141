# After a power cut, peers could take over 3 s to dial a node

**Found** by `ScriptedFaultsTest.suchADiskLeadsNothingThoughItIsToldOfNoOtherNode`, once a change to load reports had shifted its timing. It was not seen on real processes.

**It showed** when a cluster's first node came back 0.9 s after a power cut, on a copy of its disk from before the cluster grew, and without `--join`. It heard nobody for 1.3 s, and led alone.

**Cause.** That wait assumes that peers dial a lost node every second. But they keep a silent connection for 3 s more, and send nothing on it, so nothing resets it.

**Fix.** Their beats on the other connection do draw a reset. A peer that is silent and closes that one is now dialled again at once.

**Cost.** None measured. A dial that hangs is still given 4 s, so `--join` remains the sure guard.

**Test.** The one that found it, unchanged.
