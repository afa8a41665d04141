# A sound merge was refused on a well-filled bag

- **Found by** a model that was mending [regroup-small-rows](regroup-small-rows.md), whose script began to pass by a refusal. No release had it.
- **It showed** with a bag at 70% of its quota, whose 1.1 million tuples a new merge would fold into 64.
- **Cause.** [A merged tuple now notes its arrival](new-timer-counts-from-deploy.md). `deploy` charged that note to every stored tuple, as if none would merge.
- **Fix.** The trial of a new merge charges it to the tuples that are left.
- **Cost.** None.
- **Test.** `FullSpaceTest.aNewMergeIsChargedForTheTuplesThatItLeaves` failed without the fix. It also demands a refusal where nothing merges.
