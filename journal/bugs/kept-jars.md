# Earlier programs' jars filled the heap

- **Found by** an outside stress test, by a model.
- **How it showed.** Eight spaces were upgraded with jars of 5 MB. Near the seventieth deploy a node of 384 MB ran out of memory, with no tuple stored.
- **Cause.** The control group's replicas held the last ten jars of every space on the heap, charged to nothing.
- **Fix.** A jar of 16 KiB or more moves to a file once its entry has committed, and images read one at a time. Checkpoints and entries still hold the jars, so no format changed, and the files are made again at each start.
- **Cost.** A second copy on the disk of each control replica, and a synced write for each at a deploy or a start. On a full disk a jar stays on the heap.
- **Test.** `ControlMachineTest.keptJarsLieOnTheDiskAndNotOnTheHeap`.
