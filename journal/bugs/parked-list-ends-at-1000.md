# Only 1,000 parked tasks of a partition could be listed

**Found** by a model that read the manual against the promises.

**It showed** with 3,000 parked tasks in one partition: `parked --limit 5000` listed 1,000, so the ids of the rest could not be learnt.

**Cause.** A leader's reply is bounded, and the request had no cursor.

**Fix.** `ListParked` goes on after a trigger, and the client asks until it has enough or the partition has no more. Errors count towards a reply's size too.

**Cost.** One more call for each partition that has parked tasks. An HTTP listing still ends at a page's size, and `explain` at 1,000 tuples of a partition.

**Test.** `ParkedCountTest.allParkedTasksOfAPartitionCanBeListed`.
