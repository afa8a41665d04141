# A restore lowered a space's replicas, and left out its tiers, without a word

- **Found by** a model that read the project's own records, which had accepted both.
- **It showed** with a space of five replicas, which came back with three. One that had gained tiers in place lost them in another count of partitions.
- **Cause.** The count of replicas is in the cluster's map, which a backup does not hold. Tiers in place are ranges of partitions, and would hold other keys in another count.
- **Fix.** A backup records the count, and a restore gives it back. The command says on stderr what it does not give back, and the Java method logs it.
  On fewer than five nodes it takes three replicas and says so: a cluster that is being rebuilt should not have to wait for machines.
- **Cost.** Backups are at format 3, which 0.3.0 cannot read. A restore with no `--replicas` may now take five thirds of the room that it took.
- **Test.** `RestoredShapeTest`, on real processes, failed without the fix.
- **On the way.** `StoredShapesTest` compared today's readers with the first two releases only. It now covers 0.3.0 too, and found no difference.
