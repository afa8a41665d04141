# A restore numbered some tuples wrongly

- **Found by** a reading of the restore, by a model, and then shown in the simulator.
- **How it showed.** A tuple that was between partitions at the backup came before older ones with an equal sort value. And after a restore into fewer partitions, some leases never ran out.
- **Cause.** The first got the next free number as it was imported, before the higher numbers at later keys. In the second, tuples from different partitions kept equal numbers, and the index of leases took two that ended together for one.
- **Fix.** The export numbers a tuple that was on its way after all the partition's others. The index of leases also compares keys.
- **Cost.** None.
- **Test.** `WriteOrderTest.aTupleThatWasOnItsWayAtABackup…`, and `RepeatsAfterRestoreTest.allLeasesRunOut…`.
