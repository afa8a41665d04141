# Late completions ran a node out of heap

- **Found by** an outside test of recent fixes, by a model. The fix of [repeated-complete-says-expired](repeated-complete-says-expired.md) brought it.
- **It showed** in a space that had had ten programs, at a node of 400 MB: 30 workers completed lapsed leases with outputs of 4 MB, and got 503 "Java heap space". In two of four runs the node exited.
- **Cause.** `RepeatedCompletion` encoded the call once for each earlier program, and held all those copies, of which the HTTP account had charged one. `PastPrograms` loaded all their jars at once.
- **Fix.** The forms are worked out one at a time. Only their hashes are kept, and equal forms are asked about once. Four jars load at a time.
- **Cost.** The first late completion after many deploys waits longer for their programs. Each still encodes its outputs once for each earlier program, one such copy is uncharged, and the loaded programs are kept for a minute.
- **Test.** `RepeatsAcrossUpgradesTest.aLateCompletionHoldsNoCopyOfItsOutputsForEachEarlierProgram`.
